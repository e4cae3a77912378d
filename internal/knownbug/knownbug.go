// Package knownbug marks what a test is expected to find while a bug is open.
//
// The test sets up as any other does, so a broken set-up still fails it. It
// passes only the bug's own symptom here, as an error, or nil if there was none.
// A bug's name is that of its file in journal/bugs, without the extension.
package knownbug

// reporter is the part of testing.TB that is needed.
type reporter interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// Always is for a bug that shows in every run. A run without the symptom fails,
// so that whoever fixes the bug makes its test an ordinary one.
func Always(t reporter, bug string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Errorf("known bug %s did not show. If it is fixed, require that here, and delete its status line in journal/bugs", bug)
		return
	}
	Sometimes(t, bug, symptom)
}

// Sometimes is for a bug that depends on chance. The outcome is only logged.
func Sometimes(t reporter, bug string, symptom error) {
	t.Helper()
	if symptom == nil {
		t.Logf("known bug %s did not show this time", bug)
		return
	}
	t.Logf("EXPECTED FAILURE, known bug %s: %v", bug, symptom)
}
