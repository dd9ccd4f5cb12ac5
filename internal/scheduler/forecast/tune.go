package forecast

import (
	"os"
	"strconv"
)

func Tune(k string, d float32) float32 {
	if v, err := strconv.ParseFloat(os.Getenv(k), 32); err == nil {
		return float32(v)
	}
	return d
}
