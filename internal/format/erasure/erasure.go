// Package erasure is a systematic Cauchy Reed-Solomon code over GF(256) whose rows are computed on
// demand. Of the 256 blocks of a stripe, indexes 0 to k-1 are the data, and any k rebuild the rest.
package erasure

import (
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"
)

// IndexCount is the number of distinct blocks of a stripe.
const IndexCount = 256

// Transform computes some blocks of a stripe from k others. Encoding, decoding and repair are all
// transforms. One transform serves every stripe of every file with the same k, and is safe for
// concurrent use.
type Transform struct {
	encoder reedsolomon.Encoder
}

// NewEncoder returns the transform from the k data blocks to outputIndexes.
func NewEncoder(k int, outputIndexes []uint8) (*Transform, error) {
	return newTransform(k, generateRows(k, outputIndexes))
}

// NewTransform returns the transform from k distinct inputIndexes to outputIndexes.
func NewTransform(inputIndexes, outputIndexes []uint8) (*Transform, error) {
	k := len(inputIndexes)
	rows, ok := divideMatrix(generateRows(k, outputIndexes), generateRows(k, inputIndexes))
	if !ok {
		return nil, fmt.Errorf("input indexes %v are not distinct", inputIndexes)
	}
	return newTransform(k, rows)
}

func newTransform(k int, rows [][]byte) (*Transform, error) {
	encoder, err := reedsolomon.New(k, len(rows), reedsolomon.WithCustomMatrix(rows),
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		return nil, fmt.Errorf("create a transform from %d to %d blocks: %w", k, len(rows), err)
	}
	if k+len(rows) > IndexCount { // above this limit the library ignores the matrix
		return nil, fmt.Errorf("create a transform from %d to %d blocks: the total exceeds %d", k, len(rows), IndexCount)
	}
	return &Transform{encoder}, nil
}

// Apply overwrites outputs. The blocks are in the order of the transform's indexes and have equal
// lengths.
func (t *Transform) Apply(inputs, outputs [][]byte) error {
	if len(outputs) == 0 || len(outputs[0]) == 0 {
		return nil
	}
	if err := t.encoder.Encode(slices.Concat(inputs, outputs)); err != nil {
		return fmt.Errorf("compute %d blocks from %d: %w", len(outputs), len(inputs), err)
	}
	return nil
}

// generateRows returns the rows of the generator matrix that produce indexes.
func generateRows(k int, indexes []uint8) [][]byte {
	rows := makeMatrix(len(indexes), k)
	for i, index := range indexes {
		if int(index) < k {
			rows[i][index] = 1
			continue
		}
		for column := range k {
			rows[i][column] = reedsolomon.Inv(index ^ uint8(column))
		}
	}
	return rows
}
