package display

import (
	"cmp"
	"fmt"
	"strings"
)

// CompareNames orders runs of digits by their values, so that "drone-2" precedes "drone-10".
func CompareNames(a, b string) int {
	for restA, restB := a, b; restA != "" && restB != ""; {
		digitsA, digitsB := getLeadingDigits(restA), getLeadingDigits(restB)
		if digitsA == "" || digitsB == "" {
			digitsA, digitsB = restA[:1], restB[:1]
		}
		valueA, valueB := strings.TrimLeft(digitsA, "0"), strings.TrimLeft(digitsB, "0")
		if !isDigit(restA[0]) || !isDigit(restB[0]) {
			valueA, valueB = digitsA, digitsB
		}
		if order := cmp.Or(cmp.Compare(len(valueA), len(valueB)), strings.Compare(valueA, valueB)); order != 0 {
			return order
		}
		if restA, restB = restA[len(digitsA):], restB[len(digitsB):]; (restA == "") != (restB == "") {
			return cmp.Compare(len(restA), len(restB))
		}
	}
	return strings.Compare(a, b)
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func getLeadingDigits(text string) string {
	length := 0
	for length < len(text) && isDigit(text[length]) {
		length++
	}
	return text[:length]
}

// JoinNames lists the first ten of names, and counts the rest.
func JoinNames(names []string) string {
	const maxCount = 10
	if len(names) > maxCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
	}
	return strings.Join(names, ", ")
}
