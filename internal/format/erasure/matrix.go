package erasure

import (
	"slices"

	"github.com/klauspost/reedsolomon"
)

func makeMatrix(rowCount, columnCount int) [][]byte {
	rows := make([][]byte, rowCount)
	for i := range rows {
		rows[i] = make([]byte, columnCount)
	}
	return rows
}

// divideMatrix returns dividend times the inverse of the square matrix divisor, or false if divisor
// is singular.
func divideMatrix(dividend, divisor [][]byte) ([][]byte, bool) {
	var field reedsolomon.LowLevel
	size := len(divisor)

	// Gauss-Jordan elimination turns [divisor | identity] into [identity | inverse].
	rows := makeMatrix(size, 2*size)
	for i, row := range rows {
		copy(row, divisor[i])
		row[size+i] = 1
	}
	for column := range size {
		offset := slices.IndexFunc(rows[column:], func(row []byte) bool { return row[column] != 0 })
		if offset < 0 {
			return nil, false
		}
		rows[column], rows[column+offset] = rows[column+offset], rows[column]
		pivot := rows[column]
		field.GalMulSlice(reedsolomon.Inv(pivot[column]), slices.Clone(pivot), pivot)
		for i, row := range rows {
			if i != column {
				field.GalMulSliceXor(row[column], pivot, row)
			}
		}
	}

	quotient := makeMatrix(len(dividend), size)
	for i, row := range dividend {
		for column, coefficient := range row {
			field.GalMulSliceXor(coefficient, rows[column][size:], quotient[i])
		}
	}
	return quotient, true
}
