package generator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"courier/internal/config"
	"courier/internal/evaluation/scenario"
)

// Limits that keep a generated scenario within the memory of a workstation.
const (
	maxDays      = 3650
	maxFileCount = 20_000_000
	maxRelayDays = 1_000_000
)

const maxSize = config.Size(scenario.MaxBytes)

// validator collects the errors of a description.
type validator struct{ errors []error }

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.errors = append(v.errors, fmt.Errorf(format, arguments...))
	}
}

func requireWithin[T int | float64 | config.Size](v *validator, key string, value, low, high T) {
	v.require(value >= low && value <= high, "%s is %v, expected %v to %v", key, value, low, high)
}

func (v *validator) requireInterval(key string, interval []float64, low, high float64) {
	v.require(len(interval) == 2 && low <= interval[0] && interval[0] <= interval[1] && interval[1] <= high,
		"%s is %v, expected two ascending numbers from %v to %v", key, interval, low, high)
}

func requireKeys[T any](v *validator, key string, names []string, table map[string]T) {
	for _, name := range names {
		_, exists := table[name]
		v.require(exists, "%s has %q, expected one of %v", key, name, slices.Sorted(maps.Keys(table)))
	}
}

func (d *Description) validate() error {
	v := &validator{}
	requireWithin(v, "offered_days", d.OfferedDays, 1, maxDays)
	requireWithin(v, "drain_days", d.DrainDays, 0, maxDays)
	requireWithin(v, "station_count", d.StationCount, 1, 1000)
	requireWithin(v, "files_per_day", d.FilesPerDay, 1, maxFileCount/max(d.OfferedDays*d.StationCount, 1))
	requireWithin(v, "bytes_per_day", d.BytesPerDay, 1, config.Size(scenario.MaxBytes/int64(max(d.OfferedDays*d.StationCount, 1))))
	requireWithin(v, "day_files", d.DayFileCount, 0, maxFileCount/max(d.OfferedDays*d.StationCount, 1))
	requireWithin(v, "day_file_bytes", d.DayFileBytes, 0, config.Size(scenario.MaxBytes/maxFileCount))
	requireWithin(v, "compression_ratio", cmp.Or(d.CompressionRatio, 1), 1, 1e6)
	requireWithin(v, "min_file_bytes", d.MinFileBytes, 0, maxSize)
	requireWithin(v, "station_bytes", d.StationBytes, 1, maxSize)
	requireWithin(v, "relay_bytes", d.RelayBytes, 1, maxSize)
	requireWithin(v, "base_bytes", d.BaseBytes, 1, maxSize)
	meanBytes := d.BytesPerDay / config.Size(max(d.FilesPerDay, 1))
	v.require(d.MinFileBytes <= meanBytes && meanBytes <= d.MaxFileBytes,
		"bytes_per_day / files_per_day is %v, outside min_file_bytes %v to max_file_bytes %v", meanBytes, d.MinFileBytes, d.MaxFileBytes)
	requireWithin(v, "rate_factor", d.RateFactor, 1e-6, 1e3)
	requireWithin(v, "weekly_loss", d.WeeklyLoss, 0, 1)
	requireWithin(v, "replacement_days", d.ReplacementDays, 0, maxDays)
	requireWithin(v, "return_silence_days", d.ReturnSilenceDays, 0, maxDays)
	v.checkStartDay(d, "dropout_day", d.DropoutDay)
	if len(d.BlackoutDays) > 0 {
		v.requireInterval("blackout_days", d.BlackoutDays, 0, maxDays)
		v.require(d.BlackoutDays[0] != d.BlackoutDays[len(d.BlackoutDays)-1], "blackout_days is %v, which ends when it starts", d.BlackoutDays)
		v.checkStartDay(d, "blackout_days", d.BlackoutDays[0])
	}
	for _, site := range slices.Sorted(maps.Keys(d.SiteKilometres)) {
		requireWithin(v, "site_km."+site, d.SiteKilometres[site], -1e5, 1e5)
	}
	for _, kind := range slices.Sorted(maps.Keys(d.Vehicles)) {
		v.checkVehicle(kind, d.Vehicles[kind])
	}
	if d.Network != nil {
		v.checkNetwork(d)
		return errors.Join(v.errors...)
	}
	relayDays := 0.0
	for index, group := range d.Groups {
		v.checkGroup(d, fmt.Sprintf("group %d: ", index+1), group)
		relayDays += float64(group.Count) * float64(d.StationCount) * float64(d.OfferedDays+d.DrainDays+maxWarmUpDays)
	}
	requireWithin(v, "the number of relays times days", relayDays, 1, maxRelayDays)
	v.require(slices.Contains(d.listReachableSites(), baseSite), "groups: no routes connect the sites %q and %q", stationSite, baseSite)
	hasNode := map[string]bool{stationSite: true, baseSite: true}
	for _, depot := range d.Depots {
		requireKeys(v, "depots.site", []string{depot.Site}, d.SiteKilometres)
		v.require(scenario.IsValidName(depot.Site), "depots.site is %q, expected only a-z, 0-9 and -", depot.Site)
		v.require(!hasNode[depot.Site], "depots.site is %q, which already has a station, the base or a depot", depot.Site)
		hasNode[depot.Site] = true
		v.require(slices.Contains(slices.Concat(d.listRoutes()...), depot.Site), "depots.site is %q, which no route visits", depot.Site)
		requireWithin(v, "depots.disk_bytes", depot.DiskBytes, 0, maxSize)
	}
	for _, weather := range d.Weather {
		v.require(len(weather.Kinds) > 0, "weather.kinds is empty, expected a kind of vehicle")
		requireKeys(v, "weather.kinds", weather.Kinds, d.Vehicles)
		requireWithin(v, "weather.mean_clear_days", weather.MeanClearDays, 0.1, maxDays)
		requireWithin(v, "weather.mean_storm_days", weather.MeanStormDays, 0.01, maxDays)
	}
	return errors.Join(v.errors...)
}

// listRoutes returns the sites that each group visits at any time.
func (d *Description) listRoutes() (routes [][]string) {
	for _, group := range d.Groups {
		routes = append(routes, slices.Concat(group.Route, group.NewRoute))
	}
	return routes
}

// listReachableSites returns the sites that a sequence of routes connects to the station, with repeats.
func (d *Description) listReachableSites() []string {
	sites, routes := []string{stationSite}, d.listRoutes()
	for siteIndex := 0; siteIndex < len(sites); siteIndex++ {
		for routeIndex, route := range routes {
			if slices.Contains(route, sites[siteIndex]) {
				sites = append(sites, route...)
				routes[routeIndex] = nil
			}
		}
	}
	return sites
}

func (v *validator) checkStartDay(d *Description, key string, day float64) {
	dayCount := d.OfferedDays + d.DrainDays
	v.require(day == 0 || day > 0 && day < float64(dayCount), "%s starts on day %v, outside the %d days of offered_days and drain_days", key, day, dayCount)
}

// checkDepartureHour excludes the end of the operating hours, because every departure is slightly late.
func (v *validator) checkDepartureHour(key string, hour float64, kind string, operatingHours []float64) {
	requireWithin(v, key, hour, 0, 24)
	hourOfDay := math.Mod(hour, 24)
	v.require(len(operatingHours) != 2 || operatingHours[0] <= hourOfDay && hourOfDay < operatingHours[1],
		"%s has %v, expected an hour from the start and before the end of vehicles.%s.operating_hours %v", key, hour, kind, operatingHours)
}

func (v *validator) checkVehicle(kind string, vehicle Vehicle) {
	prefix := "vehicles." + kind + "."
	v.require(scenario.IsValidName(kind), "vehicle kind is %q, expected only a-z, 0-9 and -", kind)
	requireWithin(v, prefix+"speed_kmh", vehicle.KilometresPerHour, 0.01, 1e5)
	requireWithin(v, prefix+"median_dwell_hours", vehicle.MedianDwellHours, 0, 24*maxDays)
	v.requireInterval(prefix+"window_minutes", vehicle.WindowMinutes, 0.1, 24*60)
	v.requireInterval(prefix+"mbit_s", vehicle.MbitPerSecond, minMbitPerSecond, 1e6)
	if len(vehicle.OperatingHours) > 0 {
		v.requireInterval(prefix+"operating_hours", vehicle.OperatingHours, 0, 24)
	}
}

func (v *validator) checkGroup(d *Description, prefix string, group Group) {
	requireKeys(v, prefix+"kind", []string{group.Kind}, d.Vehicles)
	requireWithin(v, prefix+"count", group.Count, 1, maxRelayDays)
	requireWithin(v, prefix+"convoy_size", group.ConvoySize, 0, group.Count)
	requireWithin(v, prefix+"disk_bytes", group.DiskBytes, 0, maxSize)
	v.checkStartDay(d, prefix+"change_day", group.ChangeDay)
	v.require((group.ChangeDay != 0) == (len(group.NewRoute) > 0), "%snew_route and change_day need each other", prefix)
	requireWithin(v, prefix+"return_days", group.ReturnDays, 0, maxDays)
	v.require(group.ReturnDays == 0 || group.IsCircuit, "%sreturn_days needs circuit = true", prefix)
	for _, hour := range group.DepartureHours {
		v.checkDepartureHour(prefix+"departure_hours", hour, group.Kind, d.Vehicles[group.Kind].OperatingHours)
	}
	requireKeys(v, prefix+"route", slices.Concat(group.Route, group.NewRoute), d.SiteKilometres)
	v.require(len(group.Route) >= 2 && len(group.NewRoute) != 1, "%sa route needs at least 2 sites", prefix)
	hasCommonSite := slices.ContainsFunc(group.NewRoute, func(site string) bool { return slices.Contains(group.Route, site) })
	v.require(len(group.NewRoute) == 0 || hasCommonSite, "%snew_route has no site in common with route", prefix)
	visitsBase := slices.Contains(group.Route, baseSite) && (len(group.NewRoute) == 0 || slices.Contains(group.NewRoute, baseSite))
	v.require(!group.IsShared || d.StationCount > 1 && visitsBase, "%sshared needs a station_count above 1 and a route to the base", prefix)
}

func (v *validator) checkNetwork(d *Description) {
	n, dayCount := d.Network, d.OfferedDays+d.DrainDays
	v.require(len(d.Groups)+len(d.Depots)+len(d.Weather)+len(d.BlackoutDays) == 0 && d.DropoutDay == 0 && d.ReturnSilenceDays == 0,
		"network excludes groups, depots, weather, blackout_days, dropout_day and return_silence_days; set groups = []")
	v.requireInterval("network.gateway_count", n.GatewayCount, 0, 100)
	requireWithin(v, "network.depot_count", n.DepotCount, 0, 100)
	v.require(n.DepotCount == 0 || n.Orbiting == "", "network.depot_count is %d, expected 0 in a fleet that orbits", n.DepotCount)
	v.require(slices.Contains([]string{"", orbitingRelays, orbitingStations}, n.Orbiting),
		"network.orbiting is %q, expected %q or %q", n.Orbiting, orbitingRelays, orbitingStations)
	minVehicleCount := 1
	switch n.Orbiting {
	case orbitingStations:
		minVehicleCount = 0
	case "": // Each station needs a line, and each depot one towards the base.
		minVehicleCount = d.StationCount + n.DepotCount
	}
	requireWithin(v, "network.vehicle_count", n.VehicleCount, minVehicleCount, maxRelayDays/max(dayCount, 1))
	requireWithin(v, "network.hub_choice_count", n.HubChoiceCount, 1, 200)
	requireWithin(v, "network.skew", n.Skew, 1, 1000)
	v.requireInterval("network.uplink_mbit_s", n.UplinkMbitPerSecond, minMbitPerSecond, 1e6)
	v.requireInterval("network.uplink_up_days", n.UplinkUpDays, 0.01, maxDays)
	v.requireInterval("network.uplink_outage_hours", n.UplinkOutageHours, 0.01, 24*maxDays)
	requireWithin(v, "network.link_utilization", n.LinkUtilization, 0, 10)
	requireWithin(v, "network.utilization", n.Utilization, 0, 10)
	v.require(n.Utilization == 0 || n.Utilization > n.LinkUtilization, "network.utilization is %v, expected 0 or more than link_utilization %v", n.Utilization, n.LinkUtilization)
	requireWithin(v, "network.cancelled_share", n.CancelledShare, 0, 0.9)
	requireWithin(v, "network.mean_delay_minutes", n.MeanDelayMinutes, 0, 24*60)
}
