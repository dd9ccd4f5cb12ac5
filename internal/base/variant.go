package base

import (
	"os"
	"strings"
)

// Alternatives that COURIER_BASE_VARIANT selects until BenchmarkDelivery has compared them.
var (
	usesPageCache = strings.Contains(os.Getenv("COURIER_BASE_VARIANT"), "cached")
	limitsWriters = strings.Contains(os.Getenv("COURIER_BASE_VARIANT"), "limit")
)
