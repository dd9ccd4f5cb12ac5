package config

import (
	"strings"
	"testing"
)

func TestUploadSettingsAreCheckedWithoutQuotingASecret(t *testing.T) {
	for document, expectedError := range map[string]string{
		"[upload]\nurl = 's3://bucket/a b%#?'\nendpoint = 'http://127.0.0.1:9000/'": "",
		"[upload]\nurl = 'sftp://me@example.org@host:2222/~/data@x'":                "",
		"[upload]\nremove_local = true":                                             "url is required",
		"[upload]\nurl = 'sftp://me:hunter2@host/data'":                             "password",
		"[upload]\nurl = 's3://key:SEC/RET+hunter2@bucket'":                         "password",
		"[upload]\nurl = 'sftp://host/data'":                                        "user is missing",
		"[upload]\nurl = 'sftp://me@host:/data'":                                    "expected s3://",
		"[upload]\nurl = 'archive:bucket'":                                          "expected s3://",
		"[upload]\nurl = 's3://host:9000/bucket'":                                   "endpoint",
		"[upload]\nurl = 's3://bucket'\nendpoint = 'https://key:hunter2@host'":      ":3: upload.endpoint",
		"[upload]\nurl = 's3://bucket'\nendpoint = 'host:9000'":                     "https://",
		"[upload]\nurl = 's3://bucket'\nsecret_access_key = 'hunter2'":              "secret_access_key",
		"[upload]\nurl = 's3://bucket'\nidentity_file = 'key'":                      "sftp://",
		"[upload]\nurl = 's3://bucket'\nconcurrency = 5000":                         "between 1 and",
		"delivery_hook = ['true']\n[upload]\nurl = 's3://bucket'":                   "together",
	} {
		settings, err := Parse("courier.toml", []byte(document))
		if (err == nil) != (expectedError == "") || err != nil && (!strings.Contains(err.Error(), expectedError) || strings.Contains(err.Error(), "hunter2")) {
			t.Errorf("Parse(%q) returned %v, expected %q and no secret", document, err, expectedError)
		} else if err == nil {
			formatted, err := Format(settings)
			if again, parseErr := Parse("formatted", []byte(formatted)); err != nil || parseErr != nil || *again.Upload != *settings.Upload {
				t.Errorf("%q is formatted as %q (errors %v, %v)", document, formatted, err, parseErr)
			}
		}
	}
}
