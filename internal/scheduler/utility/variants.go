package utility

// These variants are off because none gains; journal/ranking-under-load.md has their figures.
const (
	// reloadCredit multiplies a relay's gain from a window that follows a visit of a station.
	reloadCredit = 1
	// The least prices of such a window.
	relayReloadPrice, stationReloadPrice = 0, 0
	// A gain is multiplied by the number of holders to the power of holderCountExponent.
	holderCountExponent = 0
	// youngCost is added to the cost rate up to about youngLatency.
	youngCost, youngLatency = 0, 1.7
)
