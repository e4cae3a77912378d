package nebulaservice

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"laneway/internal/config"
)

// Program is Nebula's binary. Its path comes from the operator, and never from a process, which any user could start.
type Program string

// Version is empty for a build that has none.
func (p Program) Version(ctx context.Context) (string, error) {
	out, err := run(ctx, string(p), "-version")
	if err != nil {
		return "", err
	}
	version, ok := strings.CutPrefix(out, "Version:")
	if !ok {
		return "", fmt.Errorf("%s is not Nebula: its -version prints %.80q", p, out)
	}
	return strings.TrimSpace(version), nil
}

// Test fails if Nebula would not start from a directory.
func (p Program) Test(ctx context.Context, dir string) error {
	_, err := run(ctx, string(p), "-test", "-config", dir)
	if err != nil && config.LooksSecret(err.Error()) { // -test prints the configuration, with any inline key
		return errors.New("nebula -test fails: run it to see why")
	}
	return err
}
