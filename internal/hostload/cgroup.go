package hostload

import (
	"path"
	"slices"

	"github.com/prometheus/procfs"
)

const cgroupMount = "/sys/fs/cgroup"

// ownCgroups returns none if they cannot be read.
func ownCgroups() []procfs.Cgroup {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	groups, _ := self.Cgroups()
	return groups
}

// cgroupDirs returns where a controller may have files for the cgroups, of either version, and for those above them.
// In a container, the root of the mount may be its own.
func cgroupDirs(mount, controller string, groups []procfs.Cgroup) (dirs []string) {
	for _, g := range groups {
		root := mount
		if slices.Contains(g.Controllers, controller) {
			root = path.Join(mount, controller)
		} else if g.HierarchyID != 0 {
			continue
		}
		for dir := path.Join(root, g.Path); len(dir) >= len(root); dir = path.Dir(dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}
