package production

import "courier/internal/storage/buffer"

// Memory is a producer's part of a budget.
type Memory struct{ spans, pieces, stripes, passes *buffer.Account }

// OpenMemory opens the next accounts of budget. Pieces have a floor, because a pass adds them after it has taken its own memory.
func OpenMemory(budget *buffer.Budget) Memory {
	return Memory{
		spans: budget.OpenAccount(0, maxTotalSpanBytes), pieces: budget.OpenAccount(cacheMemoryBytes, cacheMemoryBytes),
		stripes: budget.OpenAccount(0, stripeMemoryBytes), passes: budget.OpenAccount(0, passMemoryBytes),
	}
}
