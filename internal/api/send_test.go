package api

import (
	"reflect"
	"testing"
)

func TestSendRequestSurvivesItsBinaryForm(t *testing.T) {
	expected := SendRequest{
		SendOptions: SendOptions{Priority: "bulk", LossTolerance: new(0), Again: true}, IsBrief: true,
		Sources: []Source{{"/data/\xff", "\xff"}, {"/b", "b"}}, Sizes: []int64{0, 1 << 40},
	}
	encoded, err := expected.MarshalBinary()
	var decoded SendRequest
	if err != nil || decoded.UnmarshalBinary(encoded) != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v after the error %v, expected %+v", decoded, err, expected)
	}
	if err := decoded.UnmarshalBinary(encoded[:len(encoded)-1]); err == nil {
		t.Error("UnmarshalBinary accepted a truncated request")
	}
}
