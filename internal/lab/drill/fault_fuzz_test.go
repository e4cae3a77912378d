package drill

import "testing"

func FuzzParseFault(f *testing.F) {
	f.Add("cut:west@40s+15s")
	f.Fuzz(func(t *testing.T, text string) {
		if fault, err := ParseFault(text); err == nil {
			if again, err := ParseFault(fault.String()); err != nil || again != fault {
				t.Errorf("%v came back as %v, %v", fault, again, err)
			}
		}
	})
}
