package production

import "courier/internal/storage/buffer"

// Memory is a producer's part of a budget.
type Memory struct{ spans, pieces, stripes, passes *buffer.Account }

// OpenMemory opens the next accounts of budget.
func OpenMemory(budget *buffer.Budget) Memory {
	return Memory{
		spans: budget.OpenAccount(0, maxTotalSpanBytes), pieces: budget.OpenAccount(0, cacheMemoryBytes),
		stripes: budget.OpenAccount(0, stripeMemoryBytes), passes: budget.OpenAccount(0, passMemoryBytes),
	}
}
