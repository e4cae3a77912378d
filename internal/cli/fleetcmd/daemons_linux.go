package fleetcmd

import (
	"os"
	"os/exec"

	"laneway/internal/api"
)

func findDaemonPaths() daemonPaths {
	shown, _ := exec.Command("systemctl", "show", "--property", "ExecStart,Environment,EnvironmentFiles", "laneway.service").Output() // empty without systemd
	return daemonPaths{running: configsOf(api.Daemons(api.Dirs())), unit: unitConfig(string(shown), os.ReadFile)}
}

// configsAt returns the -config of the daemon that has a control socket, if one does.
func configsAt(socket string) []string {
	if pid, ok := api.DaemonAt(socket); ok {
		return configsOf([]int{pid})
	}
	return nil
}
