package generator

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"courier/internal/evaluation/scenario"
)

func TestBusiestStationHasSkewTimesTheMedianLoad(t *testing.T) {
	s := generatePreset(t, "gateways", "\nstation_count = 21\noffered_days = 2")
	bytesByStation := map[int]float64{}
	for _, file := range s.Files {
		bytesByStation[file.Station] += float64(file.SizeBytes)
	}
	loads := slices.Sorted(maps.Values(bytesByStation))
	if skew := loads[20] / loads[10]; math.Abs(skew-20) > 1 {
		t.Errorf("the busiest station has %.1f times the median load, expected 20", skew)
	}
}

func TestUplinksAreUnequalAndFail(t *testing.T) {
	s := generatePreset(t, "gateways", "")
	var rates []float64
	uplinkBytes, outageCount := 0.0, 0
	for _, c := range s.Contacts {
		if c.NodeA == baseIndex && c.StartSeconds < 14*scenario.Day {
			rates = append(rates, c.MbitPerSecond)
			uplinkBytes += (min(c.EndSeconds, 14*scenario.Day) - c.StartSeconds) * c.BytesPerSecond()
			outageCount += min(int(c.StartSeconds), 1)
		}
	}
	if ratio := slices.Max(rates) / slices.Min(rates); ratio < 10 || outageCount < 10 {
		t.Errorf("the uplinks differ %.0f-fold and have %d outages, expected at least 10 of each", ratio, outageCount)
	}
	if share := float64(s.OfferedBytes()) / uplinkBytes; share > 0.81 || share < 0.2 { // one region's uplinks can be the limit
		t.Errorf("the load is %.2f of the uplinks' capacity, expected 0.2 to 0.8", share)
	}
}

func TestPlanForeseesNoCancellation(t *testing.T) {
	for _, name := range []string{"timetable", "satellites", "imaging"} {
		regular := generatePreset(t, name, smallWorkload+"network = {cancelled_share = 0, link_utilization = 0, utilization = 0}")
		disturbed := generatePreset(t, name, smallWorkload+"network = {cancelled_share = 0.5, link_utilization = 0, utilization = 0}")
		if planRatio := float64(len(disturbed.Plan)) / float64(len(regular.Plan)); math.Abs(planRatio-1) > 0.15 || len(disturbed.Contacts) > len(regular.Contacts)*2/3 {
			t.Errorf("%s: cancellations take the plan from %d to %d rows and the contacts from %d to %d, expected only the latter to halve",
				name, len(regular.Plan), len(disturbed.Plan), len(regular.Contacts), len(disturbed.Contacts))
		}
	}
}

func TestTripsAreMostlyRightAndForeseeNoBreakdown(t *testing.T) {
	s := generatePreset(t, "govan", smallWorkload)
	var timelyCount, lateCount int
	for _, trip := range s.Trips {
		index := slices.IndexFunc(s.Contacts, func(c scenario.Contact) bool {
			return c.NodeA == trip.Next && c.NodeB == trip.Node && c.StartSeconds > trip.DepartureSeconds
		})
		if index < 0 {
			continue
		}
		if lateSeconds := s.Contacts[index].StartSeconds - trip.ArrivalSeconds; lateSeconds > scenario.Day {
			lateCount++
		} else if math.Abs(lateSeconds) < (trip.ArrivalSeconds-trip.TimeSeconds)/3 {
			timelyCount++
		}
	}
	if timelyCount < len(s.Trips)*2/3 || lateCount < len(s.Trips)/100 {
		t.Errorf("of %d trips, %d are on time and %d over a day late, expected at least two thirds and 1%%", len(s.Trips), timelyCount, lateCount)
	}
}

func TestInvalidNetworkNamesTheKey(t *testing.T) {
	for text, expected := range map[string]string{
		"network.vehicle_count = 19":  "network.vehicle_count is 19, expected 20 to",
		"network.orbiting = 'moon'":   `network.orbiting is "moon"`,
		"network.utilization = 0.3":   "more than link_utilization 0.4",
		"blackout_days = [1, 2]":      "network excludes",
		"network.gateway_count = [3]": "network.gateway_count is [3]",
	} {
		if _, err := ParseDescription("extends = 'gateways'\n" + text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %q", text, err, expected)
		}
	}
}
