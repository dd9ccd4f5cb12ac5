package base_test

import "testing"

func TestDirectoryDisplacesAForgottenReturnOfADisplacedFile(t *testing.T) {
	runRestoreTest(t, func(x restoreFleet) {
		deliverText := func(path, text string) {
			x.sendText(path, text)
			x.answerRequests()
			x.expectOutput(path, text)
		}
		deliverText("survey", "file")
		deliverText("survey/a", "1")
		restore := x.backUpNode(x.base)
		deliverText("survey", "file")
		restore("delivered", "versions")
		x.answerRequests()
		deliverText("survey/b", "2")
	})
}
