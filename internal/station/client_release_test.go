package station_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"courier/internal/api"
	"courier/internal/fleet"
	"courier/internal/node"
	"courier/internal/role/roletest"
)

// handlerTransport passes requests to a handler, and with dropsHeaders makes them those of release 0.3.0.
type handlerTransport struct {
	http.Handler
	dropsHeaders bool
}

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if h.dropsHeaders {
		clear(request.Header)
	}
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func newHandlerClient(n *roletest.Node, dropsHeaders bool) *api.Client {
	server := api.NewServer(expiringNode{service: n})
	n.RegisterEndpoints(server)
	return api.NewInProcessClient("node", handlerTransport{server.GetHandler(), dropsHeaders})
}

type expiringNode struct {
	api.Node
	service *roletest.Node
}

func (n expiringNode) ExpireFiles(ctx context.Context, ids []string) ([]api.File, error) {
	return n.service.ExpireFiles(ctx, ids)
}

func TestCommandOfAnEarlierReleaseExpiresNoLostFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		base, station := nodes.StartNode("base", fleet.RoleBase, 1e6), nodes.StartNode("station", fleet.RoleStation, 1e6)
		relay, lost := nodes.StartNode("relay", fleet.RoleRelay, 1e6), station.Send("lost", 100, api.SendOptions{})
		relay.Visit(base, station)
		station.ReplaceStationStore()
		relay.Visit(station)
		if _, err := newHandlerClient(station, true).ExpireFiles(t.Context(), []string{lost.ID}); err == nil || !strings.Contains(err.Error(), "older") {
			t.Errorf("ExpireFiles of a lost file = %v, expected a refusal of the older command", err)
		}
		for id, dropsHeaders := range map[string]bool{station.Send("stored", 100, api.SendOptions{}).ID: true, lost.ID: false} {
			if _, err := newHandlerClient(station, dropsHeaders).ExpireFiles(t.Context(), []string{id}); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestContactStartsWithTheMatchesOfStandingPatterns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := roletest.NewFleet(t)
		base, station := nodes.StartNode("base", fleet.RoleBase, 1e6), nodes.StartNode("station", fleet.RoleStation, 1e6)
		base.Visit(station)
		request := api.FileRequest{Action: api.RequestExpedite, IsStanding: true, FileQuery: api.FileQuery{Pattern: "*HHZ"}}
		if _, err := api.RequestEndpoint.Call(t.Context(), newHandlerClient(base, false), request); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		base.Visit(station)
		station.Send("day.HHZ", 100, api.SendOptions{})
		station.PrepareContact(t.Context())
		station.GetCore().Node.WithState(func(state *node.State) {
			if matches := state.Ledger.GetPatternMatches(station.GetCore().Identity.ID); matches.Len() != 1 {
				t.Errorf("matches = %v, expected the new file", matches)
			}
		})
	})
}
