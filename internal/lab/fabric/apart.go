package fabric

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"laneway/internal/lab/netns"
)

// apartVariable holds a fabric's Options in the environment of the process that runs its lines.
const apartVariable = "LANELAB_DELAY_LINES"

// firstTAP is that process's descriptor for slot 0. The others follow.
const firstTAP = 3

// That process is this program again. Turning off here, before main, lets any program or test have one.
func init() {
	if text := os.Getenv(apartVariable); text != "" {
		if err := serveLines(text); err != nil {
			fmt.Fprintln(os.Stderr, "the lab's delay lines:", err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// serveLines runs lines until its standard input ends.
func serveLines(text string) error {
	var o Options
	if err := json.Unmarshal([]byte(text), &o); err != nil {
		return err
	}
	if err := netns.Confine(o.Apart); err != nil {
		return err
	}
	// On cores that it shares, the network goes before its hosts.
	if err := netns.SetNice(-20); err != nil {
		return err
	}
	runtime.GOMAXPROCS(len(o.Apart) + 2) // a worker keeps its P while it waits
	lines := newLineThreads(o, len(o.Apart), func(slot int) (int, error) { return firstTAP + slot, syscall.SetNonblock(firstTAP+slot, true) })
	server := rpc.NewServer()
	if err := server.RegisterName("lines", lineServer{lines}); err != nil {
		return err
	}
	server.ServeConn(pipes{os.Stdin, os.Stdout})
	return lines.Close()
}

type pipes struct {
	io.Reader
	io.WriteCloser
}

// lineServer is delayLines in the form that package rpc wants.
type lineServer struct{ lines delayLines }

type setting = struct {
	Slot int
	Path Path
}

func (s lineServer) Set(to setting, _ *bool) error { return s.lines.set(to.Slot, to.Path) }

func (s lineServer) Handled(_ bool, all *[]Handled) (err error) {
	*all, err = s.lines.handled()
	return err
}

// lineProcess runs lines in a process of their own. In this one they would wait for its scheduler and
// its collector, and so for threads on busier cores.
type lineProcess struct {
	cmd    *exec.Cmd
	client *rpc.Client
}

func startLineProcess(o Options, open func(slot int) (int, error)) (*lineProcess, error) {
	text, err := json.Marshal(o)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("/proc/self/exe")
	cmd.Env, cmd.Stderr = append(os.Environ(), apartVariable+"="+string(text)), os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // out of reach of the terminal's Ctrl-C
	for slot := range o.slots() {
		tap, err := open(slot)
		if err != nil {
			return nil, err
		}
		file := os.NewFile(uintptr(tap), fmt.Sprint("line", slot))
		defer file.Close()
		cmd.ExtraFiles = append(cmd.ExtraFiles, file)
	}
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		return nil, fmt.Errorf("start the delay lines' process: %w", err)
	}
	return &lineProcess{cmd, rpc.NewClient(pipes{out, in})}, nil
}

func (p *lineProcess) set(slot int, to Path) error {
	return p.client.Call("lines.Set", setting{slot, to}, new(bool))
}

func (p *lineProcess) handled() (all []Handled, err error) {
	err = p.client.Call("lines.Handled", true, &all)
	return all, err
}

func (p *lineProcess) Close() error { return errors.Join(p.client.Close(), p.cmd.Wait()) }
