package config

import (
	"slices"
	"strings"
	"testing"
	"time"

	"courier/internal/scheduler"
	"courier/internal/transport/link"
)

const iridiumTable = "[[link]]\r\naddress = 'base.example.org:7420'\r\nmin_priority = 'Urgent'\r\nmax_bytes_per_day = '1.5 MB'\r\ndial_interval = '1h'\r\n"

func TestLinkSurvivesFormatting(t *testing.T) {
	expected := []link.Options{
		{Address: "base.example.org:7420", Limits: link.Limits{MinPriority: scheduler.MinPriorityUrgent, MaxBytesPerDay: 1_500_000}, DialInterval: time.Hour},
		{Address: "[2001:db8::1]:7420"},
	}
	document := "\ufeff" + iridiumTable + "[[link]]\naddress = '[2001:db8::1]:7420'"
	for range 2 {
		settings, err := Parse("courier.toml", []byte(document))
		if err != nil || !slices.Equal(settings.ListLinkOptions(), expected) {
			t.Fatalf("Parse(%q) has the links %+v and the error %v, expected %+v", document, settings.ListLinkOptions(), err, expected)
		}
		if document, err = Format(settings); err != nil {
			t.Fatal(err)
		}
	}
}

func TestInvalidLinkIsRefusedWithItsLine(t *testing.T) {
	for lines, expected := range map[string]string{
		"min_priority = 'urgent'":                    "address is required",
		"address = 'base'":                           "courier.toml:7: link[1].address",
		"address = ' base:7420'":                     "without spaces",
		"address = ':7420'":                          "with a host",
		"address = 'BASE.example.org:7420'":          "another link",
		"address = 'a:1'\nmin_priority = 'high'":     "expected bulk, normal, urgent or none",
		"address = 'a:1'\nmin_priority = 2":          "courier.toml:8",
		"address = 'a:1'\nmax_bytes_per_day = 0":     "courier.toml:8: link[1].max_bytes_per_day",
		"address = 'a:1'\nmax_bytes_per_day = '100'": "too small",
		"address = 'a:1'\ndial_interval = '0s'":      "omit it to stay connected",
		"address = 'a:1'\nmax_bytes = '1MB'":         "max_bytes",
	} {
		if _, err := Parse("courier.toml", []byte(iridiumTable+"[[link]]\n"+lines)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error %v, expected %q", lines, err, expected)
		}
	}
}

func TestPatchReplacesAllLinksOrNone(t *testing.T) {
	current, err := Parse("courier.toml", []byte(iridiumTable))
	if err != nil {
		t.Fatal(err)
	}
	for patch, expectedAddresses := range map[string][]string{
		"quota = '1GB'": {"base.example.org:7420"}, "link = []": nil, "[[link]]\naddress = 'a:1'": {"a:1"},
	} {
		patched, err := current.ApplyPatch("patch", []byte(patch))
		var addresses []string
		for _, l := range patched.Links {
			addresses = append(addresses, l.Address)
		}
		if err != nil || !slices.Equal(addresses, expectedAddresses) || patched.HasSameNetwork(current) != strings.HasPrefix(patch, "quota") {
			t.Errorf("patch %q: links %q and error %v, expected %q and a trial if they differ", patch, addresses, err, expectedAddresses)
		}
	}
	difference, err := DescribePatch(iridiumTable, []byte("[[link]]\naddress = 'a:1'"))
	if !strings.Contains(difference, "- [[link]]\n- address = 'base.example.org:7420'") || !strings.Contains(difference, "+ [[link]]\n+ address = 'a:1'") {
		t.Errorf("DescribePatch = %q, %v, expected both tables", difference, err)
	}
}
