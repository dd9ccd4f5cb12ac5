package store

import (
	"courier/internal/format/compression"
	"courier/internal/station/spool"
	"courier/internal/station/store/production"
	"courier/internal/storage/buffer"
)

// dataPathBytes is what a process of 256 MiB has left beside its code, its indexes, recycled buffers and garbage. See
// journal/memory-budget.md.
const dataPathBytes = 152 << 20

// memoryAccounts are the parts of the station's one budget.
type memoryAccounts struct {
	contacts             production.Memory
	segments, smallFiles *buffer.Account
	codec                compression.Memory
}

// openMemoryAccounts gives contacts precedence, because their time is scarce. The queues around the coders come last, since
// they need only enough to keep those busy.
func openMemoryAccounts() memoryAccounts {
	budget := buffer.NewBudget(dataPathBytes)
	return memoryAccounts{
		contacts:   production.OpenMemory(budget),
		codec:      compression.OpenMemory(budget, dataPathBytes),
		segments:   budget.OpenAccount(0, spool.MaxWriterMemoryBytes),
		smallFiles: budget.OpenAccount(maxBatchBytes, smallFileMemoryBytes),
	}
}
