// Package promises checks the promises of docs/promises.md from outside the product.
//
// A trial runs a fleet of real processes through the command line, injects faults under load, and
// appends what its clients send and see to a history. Package rules judges that history.
// The package shares no logic or types with the product: it imports only the helper that
// builds the binary, and the page that sets a daemon's clock and fills its disk.
package promises
