package test

import "testing"

func TestRcloneHookRepeatsAnUploadToAnAppendOnlyRemote(t *testing.T) {
	x := newHookTest(t)
	x.setWrapper(`case $1:$destination in moveto:* | deletefile:*) exit 1 ;; copyto:*/probe) exit 0 ;; copyto:*) [ ! -e "$destination" ] || exit 1 ;; esac`)
	requireSuccess(t, x.runHook("a", "1"))
	requireSuccess(t, x.runHook("a", "1"))
	if x.runHook("a", "2") == nil {
		t.Error("the hook succeeded although the remote has another content")
	}
	x.expectContents("1")
}
