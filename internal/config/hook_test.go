package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"courier/internal/fleet"
	"courier/internal/storage/vfs"
)

func TestCheckRefusesAHookThatCannotStart(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"good": "#!/bin/sh -e\n", "portable": "#!/usr/bin/env sh\n", "crlf": "#!/bin/sh\r\n", "foreign": "#!/usr/bin/env absent-interpreter\n",
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for command, expectedError := range map[string]string{
		"./good absent":                      "",
		"./portable":                         "",
		"env A=b ./good copy /absent":        "",
		"env PATH=" + directory + " good":    "",
		"env -u NAME ./good":                 "",
		"sh -c ./absent":                     "",
		"sh -ec ./absent":                    "",
		"sh -o errexit good":                 "",
		"sh good":                            "",
		"env RCLONE_CONFIG=a/b ./absent x y": "absent",
		"sh absent.sh":                       "absent.sh",
		"/bin/sh -eu /absent.sh":             "absent.sh",
		"nice env sh absent.sh":              "absent.sh",
		"nice -n 10 ./absent":                "absent",
		"./crlf":                             `/bin/sh\r`,
		"./foreign":                          "absent-interpreter",
	} {
		settings := Default()
		settings.InboxHook = strings.Fields(command)
		err := settings.CheckPaths(vfs.OS, directory, fleet.RoleRelay)
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("CheckPaths with the hook %q = %v, expected %q", command, err, expectedError)
		}
	}
}
