package protocol

// SettingsState says what has become of the settings that the shared rules have for a host.
type SettingsState string

// A host tries new settings, and then comes to one of the others.
const (
	SettingsTrying  SettingsState = "trying"
	SettingsApplied SettingsState = "applied"
	SettingsRefused SettingsState = "refused" // they do not suit the host, which has not put them in force
	SettingsUndone  SettingsState = "undone"  // they cut it off
)

// Settings is what a host says of those. It is zero if it has none, and the policy has none for it.
type Settings struct {
	Digest string        `json:"digest,omitempty"` // of those that its policy has for it
	State  SettingsState `json:"state,omitempty"`
	Why    string        `json:"why,omitempty"` // they were refused or undone
	// Own, Unknown and NeedRestart have the keys that are not in force, since its own files have
	// another value, since its program does not take them from a fleet, or until it restarts.
	Own         []string `json:"own,omitempty"`
	Unknown     []string `json:"unknown,omitempty"`
	NeedRestart []string `json:"need_restart,omitempty"`
	// Failed says what its kernel has turned down, such as a port that is taken. The rest is in force.
	Failed []string `json:"failed,omitempty"`
}
