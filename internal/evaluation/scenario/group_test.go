package scenario

import (
	"reflect"
	"strings"
	"testing"
)

const groupNodes = "name,role,disk_bytes\nb,base,9\nb2,base,9\ns,station,9\nr,relay,9\nb3,base,9\n"

func TestFurtherBasesFormAGroupThatSurvivesSaving(t *testing.T) {
	loaded, err := loadSample(t, map[string]string{"nodes.csv": groupNodes, "faults.csv": "time_s,node,fault\n7,B3,crash\n5,b,destroy\n6,r,pause\n"})
	if err != nil {
		t.Fatal(err)
	}
	expected := []Fault{{5, 0, FaultDestroy, 0, 0}, {7, 2, FaultCrash, 0, 0}}
	if len(loaded.Nodes) != 3 || len(loaded.ListMembers()) != 3 || len(loaded.Faults) != 1 || !reflect.DeepEqual(loaded.Group.Faults, expected) {
		t.Fatalf("Load = %+v, expected 3 nodes, 3 members, 1 fault of a relay and the faults %v", loaded, expected)
	}
	if count := len(loaded.ListUsableContacts()); count != 2 {
		t.Errorf("%d contacts are usable after the loss of one member, expected 2", count)
	}
	directory := t.TempDir()
	if err := loaded.Save(directory); err != nil {
		t.Fatal(err)
	}
	if saved, err := Load(directory); err != nil || !reflect.DeepEqual(saved, loaded) {
		t.Errorf("Load after Save = %+v, %v, expected %+v", saved, err, loaded)
	}
	if err := loaded.CheckQuorum(); err == nil || !strings.Contains(err.Error(), "2 of the 3 members of the base at 7 s") {
		t.Errorf("CheckQuorum() = %v, expected the loss of the majority at 7 s", err)
	}
	if loaded.Group.Faults[0].Kind = FaultPause; loaded.CheckQuorum() != nil {
		t.Errorf("CheckQuorum() = %v for faults that do not overlap, expected nil", loaded.CheckQuorum())
	}
}

func TestContactCannotNameAFurtherMember(t *testing.T) {
	_, err := loadSample(t, map[string]string{"nodes.csv": groupNodes, "contacts.csv": contactsHeader + "1,2,r,b2,8\n"})
	if err == nil || !strings.Contains(err.Error(), `expected its first member "b"`) {
		t.Errorf("Load returned %v, expected an error that names the first member", err)
	}
}
