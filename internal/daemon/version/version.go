// Package version identifies the build of the running binary.
package version

import "runtime/debug"

// Release is the version of the first numbered section of CHANGELOG.md.
const Release = "0.5.0"

// String returns Release, followed by the abbreviated commit hash when the
// binary was built in a Git checkout, for example "0.5.0+3f9c2a1".
func String() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Release + "+" + setting.Value[:min(7, len(setting.Value))]
			}
		}
	}
	return Release
}
