package nebulaapi

import (
	"context"
	"fmt"
	"net/netip"
	"strings"

	"laneway/internal/api"
	"laneway/internal/config"
)

// This file has the commands about the daemon itself.

func version(ctx context.Context, c *call) (output, error) {
	s, err := c.host.Status(ctx, api.Query{NoPeers: true})
	if err != nil {
		return output{}, err
	}
	return report(map[string]string{"version": s.Host.Version}, s.Host.Version+"\n")
}

func deviceInfo(ctx context.Context, c *call) (output, error) {
	s, err := c.host.Status(ctx, api.Query{NoPeers: true})
	if err != nil {
		return output{}, err
	}
	device := struct {
		Name     string         `json:"name"`
		Networks []netip.Prefix `json:"cidr"`
	}{s.Host.Device, s.Host.Networks}
	return report(device, fmt.Sprintf("name=%s cidr=%s\n", device.Name, device.Networks))
}

func reload(ctx context.Context, c *call) (output, error) {
	what := "Reloaded"
	r, err := c.host.Reload(ctx)
	if err == nil && len(r.NeedRestart) > 0 {
		what += ". Not applied until a restart: " + strings.Join(r.NeedRestart, ", ")
	}
	return done(what, err)
}

func logLevel(_ context.Context, c *call) (output, error) {
	settings := c.log.Settings()
	if len(c.args) > 0 {
		level, ok := config.ParseLogLevel(c.args[0])
		if !ok {
			return output{}, fmt.Errorf("the level must be trace, debug, info, warn or error, not %q", c.args[0])
		}
		settings.Level = level
		c.log.Reload(settings)
	}
	name := strings.ToLower(settings.Level.String())
	if settings.Level == config.LevelTrace {
		name = "trace"
	}
	return report(map[string]string{"level": name}, "Log level: "+name+"\n")
}

func logFormat(_ context.Context, c *call) (output, error) {
	settings, name := c.log.Settings(), formatText
	if settings.JSON {
		name = formatJSON
	}
	if len(c.args) > 0 {
		if name = strings.ToLower(c.args[0]); name != formatText && name != formatJSON {
			return output{}, fmt.Errorf("the format must be text or json, not %q", c.args[0])
		}
		settings.JSON = name == formatJSON
		c.log.Reload(settings)
	}
	return report(map[string]string{"format": name}, "Log format: "+name+"\n")
}
