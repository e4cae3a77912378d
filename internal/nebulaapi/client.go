package nebulaapi

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"time"
)

// answerTimeout is how long a client waits for the daemon. A reload may take seconds.
const answerTimeout = 30 * time.Second

// Run has the daemon behind a control socket carry out a command, whose flags may stand anywhere among args.
// It returns what to print, which with -json is not empty even for a refusal.
func Run(ctx context.Context, socket, name string, args []string) (string, error) {
	described, err := exchange(ctx, socket, request{Describe: true})
	if err != nil {
		return "", err
	}
	var offered []command
	if err := json.Unmarshal(described.Result, &offered); err != nil {
		return "", fmt.Errorf("reading the commands of %s: %w", socket, err)
	}
	cmd, err := find(offered, name)
	if err != nil {
		return "", err
	}
	req, err := cmd.parse(args)
	if errors.Is(err, flag.ErrHelp) {
		req = request{Command: "help", Args: []string{name}}
	} else if err != nil {
		return "", fmt.Errorf("%s: %w", name, err)
	}
	pretty := req.Params["pretty"] == "true"
	if !pretty && req.Params["json"] != "true" {
		req.Format = formatText
	}
	delete(req.Params, "json")
	delete(req.Params, "pretty")

	res, err := exchange(ctx, socket, req)
	if res.Result != nil {
		return jsonLine(res.Result, pretty), err
	}
	return string(res.Text), err
}

func (c command) parse(args []string) (request, error) {
	req, flags := request{Command: c.Name, Params: map[string]param{}}, c.flagSet()
	for {
		if err := flags.Parse(args); err != nil {
			return req, err
		}
		if flags.NArg() == 0 {
			break
		}
		req.Args, args = append(req.Args, flags.Arg(0)), flags.Args()[1:]
	}
	flags.Visit(func(f *flag.Flag) { req.Params[f.Name] = param(f.Value.String()) })
	return req, nil
}

func exchange(ctx context.Context, socket string, req request) (res response, err error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", socket)
	if err != nil {
		return res, fmt.Errorf("cannot reach the daemon's local_api.control.socket: %w", err)
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(answerTimeout)) // it is open
	req.Version = protocolVersion
	if err = json.NewEncoder(conn).Encode(req); err == nil {
		err = json.NewDecoder(conn).Decode(&res)
	}
	if err != nil {
		return res, fmt.Errorf("%s did not answer as a local_api.control.socket does: %w", socket, err)
	}
	if res.Error != "" {
		return res, errors.New(res.Error)
	}
	return res, nil
}
