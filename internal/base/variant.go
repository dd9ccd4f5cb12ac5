package base

import "os"

// variant selects an alternative design until BenchmarkDelivery has compared them.
var variant = os.Getenv("COURIER_BASE_VARIANT")
