package tune

import (
	"os"
	"strconv"
)

func Get(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil {
		return v
	}
	return value
}

var Oracle map[uint32][][2]float64
var Convoy = Get("convoy", 0)
