package handover

import (
	"bytes"
	"encoding/gob"
	"errors"
	"flag"
	"net/netip"
	"os"
	"reflect"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
)

// released is a message as the last release writes it, with every field set. Fields added since go in addedLater.
const released = "testdata/version1.gob"

var addedLater = cmp.Options{
	cmpopts.IgnoreFields(SendSocket{}, "Card"),
	cmpopts.IgnoreFields(Name{}, "Fingerprint", "NotBefore", "NotAfter", "CertPEM", "Recalled", "Awaited"),
	cmpopts.IgnoreFields(Lane{}, "Pace", "Failing"),
	cmpopts.IgnoreFields(Tunnel{}, "Suspect", "Silent", "NamedVersion"),
	cmpopts.IgnoreFields(Fragmented{}, "Unsent"),
	cmpopts.IgnoreFields(Window{}, "Partial", "Arriving"),
	cmpopts.IgnoreFields(State{}, "Closes", "FirstCalls", "LastWays", "LearnsNames", "NATSessions", "Departed", "LateSenders", "Stranded"),
	cmpopts.IgnoreFields(Order{}, "Streams", "Channels", "HeldFrames", "Strayed"),
	cmpopts.IgnoreFields(Setup{}, "Blocklists", "Paths", "Fleet", "History", "ConnTable"),
	cmpopts.IgnoreFields(Call{}, "CallBack", "Control", "Data"),
	cmpopts.IgnoreFields(Relay{}, "Inner"),
	cmpopts.IgnoreFields(Agreement{}, "FrameMTU"),
	cmpopts.IgnoreFields(Path{}, "Whole", "Channel", "Carrier"),
}

var write = flag.Bool("handover.write", false, "write "+released+", which is wrong once that format has been released")

// fill sets each field to a value that depends only on its name.
func fill(v reflect.Value, name string) {
	n := uint8(1 + len(name) + int(name[0])%64)
	switch v.Interface().(type) {
	case netip.Addr:
		v.Set(reflect.ValueOf(netip.AddrFrom4([4]byte{10, 0, 0, n})))
	case netip.AddrPort:
		v.Set(reflect.ValueOf(netip.AddrPortFrom(netip.IPv6Loopback(), uint16(n))))
	case netip.Prefix:
		v.Set(reflect.ValueOf(netip.PrefixFrom(netip.IPv6Loopback(), int(n))))
	case map[string]string:
		v.Set(reflect.ValueOf(map[string]string{name: name}))
	case map[string][]string:
		v.Set(reflect.ValueOf(map[string][]string{name: {name}}))
	case string:
		v.SetString(name)
	case bool:
		v.SetBool(true)
	default:
		switch v.Kind() {
		case reflect.Struct:
			for i := range v.NumField() {
				fill(v.Field(i), v.Type().Field(i).Name)
			}
		case reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			fill(v.Elem(), name)
		case reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
			fill(v.Index(0), name)
		case reflect.Array:
			fill(v.Index(0), name)
		default:
			v.Set(reflect.ValueOf(n).Convert(v.Type()))
		}
	}
}

func TestTheReleasedFormatIsRead(t *testing.T) {
	want := Message{Version: 1, Step: StepState, ReadsPacked: true, Packed: true}
	fill(reflect.ValueOf(&want.Setup).Elem(), "Setup")
	fill(reflect.ValueOf(&want.State).Elem(), "State")
	if *write {
		var b bytes.Buffer
		if err := errors.Join(NewStream(&b).Send(want), os.WriteFile(released, b.Bytes(), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	data, _ := os.ReadFile(released)
	got, err := NewStream(bytes.NewBuffer(data)).Expect(StepState)
	if diff := cmp.Diff(want, got, addedLater, cmpopts.EquateComparable(netip.Addr{}, netip.AddrPort{}, netip.Prefix{})); err != nil || diff != "" {
		t.Errorf("%v\n%s", err, diff)
	}
}

// packed returns a message with every field of its State set, and its bytes.
func packed(t testing.TB, tagged bool) (Message, []byte) {
	var b bytes.Buffer
	m, s := Message{Version: Version, Step: StepState, ReadsPacked: true, ReadsMore: true, ReadsTagged: true, Packed: true}, NewStream(&b)
	s.readsTagged = tagged
	fill(reflect.ValueOf(&m.State).Elem(), "State")
	if err := s.Send(m); err != nil {
		t.Fatal(err)
	}
	return m, b.Bytes()
}

func TestPackedFlowsKeepEveryField(t *testing.T) { keepsEveryField(t, false) }
func TestTaggedPeersKeepEveryField(t *testing.T) { keepsEveryField(t, true) }

func keepsEveryField(t *testing.T, tagged bool) {
	want, data := packed(t, tagged)
	got, err := NewStream(bytes.NewBuffer(data)).Expect(StepState)
	if diff := cmp.Diff(want, got, cmpopts.EquateComparable(netip.Addr{}, netip.AddrPort{}, netip.Prefix{})); err != nil || diff != "" || len(want.State.Conntrack) == 0 {
		t.Errorf("%v\n%s", err, diff)
	}
	if _, err := NewStream(bytes.NewBuffer(data[:len(data)-1])).Expect(StepState); err == nil {
		t.Error("a State that was cut short was taken")
	}
}

func TestALaterFormatNeedsARestart(t *testing.T) {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(Message{Version: Version + 1, Step: StepSetup, Setup: &Setup{}}); err != nil {
		t.Fatal(err)
	}
	_, err := NewStream(&b).Expect(StepSetup)
	if refusal, ok := errors.AsType[*Refusal](err); !ok || !refusal.NeedsRestart {
		t.Errorf("got %v", err)
	}
}

func FuzzExpect(f *testing.F) {
	data, _ := os.ReadFile(released)
	f.Add(data, uint8(StepState))
	for _, tagged := range []bool{false, true} {
		_, data = packed(f, tagged)
		f.Add(data, uint8(StepState))
	}
	f.Fuzz(func(t *testing.T, data []byte, step uint8) {
		m, err := NewStream(bytes.NewBuffer(data)).Expect(Step(step))
		if err == nil && (m.Step != Step(step) || m.Step == StepState && m.State == nil || m.Step == StepSetup && m.Setup == nil) {
			t.Errorf("took %+v for step %d", m, step)
		}
	})
}
