package display

import (
	"cmp"
	"testing"
)

func TestCompareNamesOrdersNumbersByValue(t *testing.T) {
	names := []string{"", "-", "9", "10", "a", "a-0", "a-02", "a-2", "a-2-b", "a-10", "a-99999999999999999999", "a-b", "a0", "b"}
	for i, a := range names {
		for j, b := range names {
			if order := CompareNames(a, b); order != cmp.Compare(i, j) {
				t.Errorf("CompareNames(%q, %q) = %d, expected %d", a, b, order, cmp.Compare(i, j))
			}
		}
	}
}
