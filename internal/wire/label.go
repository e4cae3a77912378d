package wire

// Label tells which test request a reply answers. Nebula overwrites a request's body but echoes its length, so the length is the label.
type Label uint8

// MaxLabel is the highest. A body of 17 bytes would crash Nebula 1.10 and older.
const MaxLabel Label = 8

var labelBodies [MaxLabel]byte

// Body returns the body of a test request, which is never longer than MaxLabel. It must not be changed.
func (l Label) Body() []byte { return labelBodies[:min(l, MaxLabel)] }

// LabelOf returns the label of a test reply's body. One that no request of ours can have drawn has the label 0.
func LabelOf(body []byte) Label {
	if len(body) > int(MaxLabel) {
		return 0
	}
	return Label(len(body))
}
