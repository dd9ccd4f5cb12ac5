# A name that is not UTF-8 selected other files

An independent tester, a model, found this in entry 3 of its report on hooks. `expire --yes` of the Windows-1251 name `север[1].jpg` also expired
`запад[1].jpg`. `prune`, `request resend` and `files` share the code.

A name with a bracket or a backslash is escaped and matched as a glob. The glob library decodes every invalid byte as U+FFFD, so all of them were equal.
The matcher now maps each such byte to a private code point of its own, in the glob and in the path. Comparing escaped names literally would have fixed
the report's case, but not a real glob such as `север*`. A `?` still matches one such byte.

Tests: `TestGlobDistinguishesBytesThatAreNotUTF8`, and the case `expire_of_non_utf8_name_expires_other_file`.
