package push

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"courier/internal/api"
	"courier/internal/config"
	"courier/internal/custody"
	"courier/internal/custody/catalogue"
	"courier/internal/fleet"
	"courier/internal/format/manifest"
	"courier/internal/node"
	"courier/internal/push/recentlog"
	"courier/internal/role"
	"courier/internal/storage/vfs"
)

// The domains under which the two kinds of [custody.Readback] are sealed.
const (
	settingsDomain = "courier settings 1\x00"
	logDomain      = "courier log 1\x00"
)

// logReply is a node's answer to a push of [bundle.KindLog].
type logReply struct {
	Push   manifest.FileID `json:"push"`
	Sealed []byte          `json:"sealed"`
}

// PublishSettings publishes the platform and the settings with which the node runs, including flags and any trial.
func (s *Service) PublishSettings() error {
	document, err := config.FormatChanges(s.core.Config)
	if err != nil {
		return err
	}
	report, err := json.Marshal(api.ReportedSettings{Platform: getPlatform(), Document: document})
	if err != nil {
		return err
	}
	sealed, err := catalogue.SealText(settingsDomain, s.core.Identity.ID, report, s.core.Identity.BasePublicKey)
	if err == nil {
		s.core.Node.WithState(func(state *node.State) {
			state.Ledger.Publish(&custody.Readback{Content: custody.KindSettings, Sealed: sealed})
		})
	}
	return err
}

// findNode returns the ID of the node with name, in any letter case.
func (s *Service) findNode(name string) fleet.NodeID {
	id := fleet.ComputeNodeID(name)
	if _, isKnown := s.core.Node.Keyring.GetCertificate(id); !isKnown {
		s.core.Node.WithState(func(state *node.State) {
			for other := range state.Ledger.Profiles() {
				if strings.EqualFold(s.core.GetNodeName(other), name) {
					id = other
				}
			}
		})
	}
	return id
}

// getSettings returns the reported settings of each named node that has reported any.
func (s *Service) getSettings(_ context.Context, names []string) (map[string]api.ReportedSettings, error) {
	reports := map[string]api.ReportedSettings{}
	for _, name := range names {
		var sealed []byte
		id := s.findNode(name)
		s.core.Node.WithState(func(state *node.State) { sealed = state.Ledger.GetReadback(id, custody.KindSettings) })
		var report api.ReportedSettings
		encoded, err := catalogue.OpenText(settingsDomain, id, sealed, s.core.Identity.BasePrivateKey)
		if err == nil && json.Unmarshal(encoded, &report) == nil {
			reports[name] = report
		}
	}
	return reports, nil
}

// replyWithLog records the node's recent log, which it then publishes until the request is settled.
func (s *Service) replyWithLog(request manifest.FileID) error {
	sealed, err := catalogue.SealText(logDomain, s.core.Identity.ID, recentlog.Read(s.core.FS, s.core.Directory), s.core.Identity.BasePublicKey)
	if err != nil {
		return err
	}
	return s.state.update(func(state *savedState) {
		state.Processed = append(state.Processed, request.String()) // Unlike markProcessed, this ends no warning.
		state.LogReply = &logReply{request, sealed}
	})
}

// publishLog requires the node's mutex.
func (s *Service) publishLog(ledger *custody.Ledger, reply *logReply) {
	var sealed []byte
	if reply != nil && !ledger.GetSettledPushes().Contains(reply.Push) {
		sealed = reply.Sealed
	}
	if !bytes.Equal(sealed, ledger.GetReadback(s.core.Identity.ID, custody.KindLog)) {
		ledger.Publish(&custody.Readback{Content: custody.KindLog, Sealed: sealed})
	}
}

func (s *Service) getLogPath(id fleet.NodeID) string {
	return s.getPath(role.StoreDirectoryName, "logs", id.String())
}

// saveLogs stores the logs that have reached the base, because their nodes withdraw them.
func (s *Service) saveLogs() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	var arrived []*custody.Record
	s.core.Node.WithState(func(*node.State) { arrived = slices.Collect(maps.Values(s.unsavedLogs)) })
	slices.SortFunc(arrived, func(a, b *custody.Record) int { return cmp.Compare(a.Author, b.Author) })
	for _, record := range arrived {
		path := s.getLogPath(record.Author)
		err := errors.Join(vfs.MkdirAllSynced(s.core.FS, filepath.Dir(path), 0o700),
			vfs.WriteFileAtomic(s.core.FS, path, record.Body.(*custody.Readback).Sealed, 0o600))
		if err != nil {
			return err
		}
		s.core.Node.WithState(func(*node.State) {
			if s.unsavedLogs[record.Author] == record {
				delete(s.unsavedLogs, record.Author)
			}
		})
	}
	return nil
}

// getLog returns the newest log that has arrived from the named node.
func (s *Service) getLog(_ context.Context, name string) ([]byte, error) {
	id := s.findNode(name)
	if err := s.saveLogs(); err != nil {
		return nil, err
	}
	sealed, err := vfs.ReadFile(s.core.FS, s.getLogPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no log of %q has arrived; it takes one round trip after 'courier log --request'", name)
	} else if err != nil {
		return nil, err
	}
	return catalogue.OpenText(logDomain, id, sealed, s.core.Identity.BasePrivateKey)
}
