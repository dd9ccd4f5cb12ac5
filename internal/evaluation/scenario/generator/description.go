package generator

import (
	"embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"courier/internal/config"
	"courier/internal/evaluation/scenario"
)

// rootPreset supplies every value that a description and its ancestors omit.
const rootPreset = "govan"

//go:embed presets/*.toml
var presets embed.FS

// Description is a fleet description; docs/formats/scenario.md documents its keys.
type Description struct {
	Summary string `toml:"summary"`
	// Extends names the preset whose values apply where this description has none.
	Extends string `toml:"extends"`

	OfferedDays  int         `toml:"offered_days"`
	DrainDays    int         `toml:"drain_days"`
	FilesPerDay  int         `toml:"files_per_day"`
	BytesPerDay  config.Size `toml:"bytes_per_day"`
	MinFileBytes config.Size `toml:"min_file_bytes"`
	MaxFileBytes config.Size `toml:"max_file_bytes"`
	// CompressionRatio, if set, is that of every file.
	CompressionRatio float64 `toml:"compression_ratio"`
	// Besides the FilesPerDay, DayFileCount files grow to DayFileBytes from each midnight to the next.
	DayFileCount int         `toml:"day_files"`
	DayFileBytes config.Size `toml:"day_file_bytes"`

	StationCount int         `toml:"station_count"`
	StationBytes config.Size `toml:"station_bytes"`
	RelayBytes   config.Size `toml:"relay_bytes"`
	BaseBytes    config.Size `toml:"base_bytes"`

	RateFactor        float64   `toml:"rate_factor"`
	WeeklyLoss        float64   `toml:"weekly_loss"`
	ReplacementDays   float64   `toml:"replacement_days"`
	ReturnSilenceDays float64   `toml:"return_silence_days"`
	DropoutDay        float64   `toml:"dropout_day"`
	BlackoutDays      []float64 `toml:"blackout_days"`

	SiteKilometres map[string]float64 `toml:"site_km"`
	Vehicles       map[string]Vehicle `toml:"vehicles"`
	Groups         []Group            `toml:"groups"`
	Depots         []Depot            `toml:"depots"`
	Weather        []Weather          `toml:"weather"`
	// Network, unless nil, replaces the sites, groups, depots and weather.
	Network *Network `toml:"network"`
}

// Vehicle describes the relays of one kind. Each slice is a low and a high value.
type Vehicle struct {
	KilometresPerHour float64   `toml:"speed_kmh"`
	MedianDwellHours  float64   `toml:"median_dwell_hours"`
	WindowMinutes     []float64 `toml:"window_minutes"`
	MbitPerSecond     []float64 `toml:"mbit_s"`
	// OperatingHours, if set, are the hours of the day between which the vehicle can depart.
	OperatingHours []float64 `toml:"operating_hours"`
}

// Group is Count relays of each station that travel along one route.
type Group struct {
	Kind  string   `toml:"kind"`
	Count int      `toml:"count"`
	Route []string `toml:"route"`
	// DiskBytes, if set, overrides Description.RelayBytes.
	DiskBytes config.Size `toml:"disk_bytes"`
	// ConvoySize relays travel together.
	ConvoySize int `toml:"convoy_size"`
	// IsShared makes the relays alternate between their station and the next, changing at the base.
	IsShared bool `toml:"shared"`
	// DepartureHours, if set, are the hours of the day at which the relays leave the first site of the route.
	DepartureHours []float64 `toml:"departure_hours"`
	// IsCircuit makes the relays go from the last site of the route straight to the first, which takes
	// ReturnDays longer than the distance does.
	IsCircuit  bool    `toml:"circuit"`
	ReturnDays float64 `toml:"return_days"`
	// NewRoute replaces Route at the first common site after ChangeDay.
	NewRoute  []string `toml:"new_route"`
	ChangeDay float64  `toml:"change_day"`
}

// Depot is a relay that stays at a site.
type Depot struct {
	Site string `toml:"site"`
	// DiskBytes, if set, overrides Description.RelayBytes.
	DiskBytes config.Size `toml:"disk_bytes"`
}

// Weather is a series of storms, in which no vehicle of Kinds departs or has a contact.
type Weather struct {
	Kinds         []string `toml:"kinds"`
	MeanClearDays float64  `toml:"mean_clear_days"`
	MeanStormDays float64  `toml:"mean_storm_days"`
}

// ListPresets returns the names of the presets in alphabetical order.
func ListPresets() []string {
	entries, _ := presets.ReadDir("presets") // the directory is embedded
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = strings.TrimSuffix(entry.Name(), ".toml")
	}
	slices.Sort(names)
	return names
}

// ReadPreset returns the TOML text of a preset.
func ReadPreset(name string) (string, error) {
	text, err := presets.ReadFile("presets/" + name + ".toml")
	if err != nil {
		return "", fmt.Errorf("unknown preset %q: expected one of %s", name, strings.Join(ListPresets(), ", "))
	}
	return string(text), nil
}

// LoadDescription returns the preset named source, or else the description in the file at that path
// if it ends in ".toml".
func LoadDescription(source string) (*Description, error) {
	readText := ReadPreset
	if strings.HasSuffix(strings.ToLower(source), ".toml") {
		readText = scenario.ReadText
	}
	text, err := readText(source)
	if err != nil {
		return nil, err
	}
	description, err := ParseDescription(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	return description, nil
}

// ParseDescription reads and validates a description in TOML.
func ParseDescription(text string) (*Description, error) {
	if strings.TrimSpace(text) == "" {
		return nil, errors.New("the description is empty")
	}
	rootText, err := ReadPreset(rootPreset)
	if err != nil {
		return nil, err
	}
	values := map[string]any{}
	if err := errors.Join(mergeDocument(values, rootText), mergeDocument(values, text)); err != nil {
		return nil, err
	}
	merged, err := toml.Marshal(values)
	if err != nil {
		return nil, err
	}
	description, err := decodeDescription(string(merged))
	if err != nil {
		return nil, err
	}
	return description, description.validate()
}

// mergeDocument overwrites values with those of the preset that text extends, then with those of text.
func mergeDocument(values map[string]any, text string) error {
	description, err := decodeDescription(text)
	if err != nil {
		return err
	}
	if description.Extends != "" {
		parentText, err := ReadPreset(description.Extends)
		if err != nil {
			return fmt.Errorf("extends: %w", err)
		}
		if err := mergeDocument(values, parentText); err != nil {
			return err
		}
	}
	var overrides map[string]any
	if err := toml.Unmarshal([]byte(text), &overrides); err != nil {
		return err
	}
	mergeTables(values, overrides)
	return nil
}

// mergeTables merges tables key by key, ignoring letter case as the decoder does, and replaces
// every other value, including arrays.
func mergeTables(values, overrides map[string]any) {
	for _, spelledKey := range slices.Sorted(maps.Keys(overrides)) {
		key, override := strings.ToLower(spelledKey), overrides[spelledKey]
		table, isTable := values[key].(map[string]any)
		if overrideTable, ok := override.(map[string]any); ok && isTable {
			mergeTables(table, overrideTable)
		} else {
			values[key] = override
		}
	}
}

func decodeDescription(text string) (*Description, error) {
	var description Description
	err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(&description)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("line %d: unknown key %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, explanation := config.ExplainDecodeError(invalid, []byte(text))
		return nil, fmt.Errorf("line %d: %s", line, explanation)
	}
	if line, err := config.CheckKeySpelling([]byte(text)); err != nil {
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	return &description, err
}
