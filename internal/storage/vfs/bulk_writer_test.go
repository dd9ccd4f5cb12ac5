package vfs

import (
	"bytes"
	"testing"

	"courier/internal/storage/buffer"
)

func TestBulkWritersStayWithinTheirMemory(t *testing.T) {
	const writerCount, memoryBytes, writeBytes = 6, 2 * bulkBufferBytes, 100_000
	memory, expected := NewMemory(), generateBytes(bulkBufferBytes-1)
	account := buffer.NewBudget(memoryBytes).OpenAccount(0, memoryBytes)
	file := createFile(t, memory, "file", nil)
	var writers []*BulkWriter
	for index := range writerCount {
		writers = append(writers, NewBulkWriter(file, int64(index*len(expected))))
		writers[index].Memory = account
	}
	for offset := 0; offset < len(expected); offset += writeBytes {
		bufferedBytes := 0
		for _, writer := range writers {
			_, err := writer.Write(expected[offset:min(offset+writeBytes, len(expected))])
			requireSuccess(t, err)
			bufferedBytes += len(writer.buffer)
		}
		if maxBytes := min(memoryBytes, bulkGrowthFactor*writerCount*offset) + writerCount*unaccountedBulkBytes; bufferedBytes > maxBytes {
			t.Fatalf("at offset %d the writers have buffers of %d bytes, expected at most %d", offset, bufferedBytes, maxBytes)
		}
	}
	for _, writer := range writers {
		requireSuccess(t, writer.Flush())
	}
	if actual, err := ReadFile(memory, "file"); err != nil || !bytes.Equal(actual, bytes.Repeat(expected, writerCount)) {
		t.Errorf("the %d bytes of the file differ from those written: %v", len(actual), err)
	}
	if !account.TryAcquire(1) || !account.TryAcquire(memoryBytes-1) {
		t.Error("the flushed writers still hold memory")
	}
}
