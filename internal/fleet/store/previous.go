package store

import "time"

const previousID = "previous_rules"

// PreviousRules are those to which "fleet policy --revert" goes back.
type PreviousRules struct {
	Text string `json:"text"`
	// Before is the Changed of the rules that they came before. They say nothing of any others.
	Before time.Time `json:"before"`
}

// PreviousRules returns the zero value if the rules have not been changed by a program that keeps them.
func (tx *Tx) PreviousRules() (PreviousRules, error) {
	return settingOrZero[PreviousRules](tx, previousID)
}

// MergePreviousRules replaces them if p is the later.
func (tx *Tx) MergePreviousRules(p PreviousRules) error {
	ours, err := tx.PreviousRules()
	if err != nil || !p.Before.After(ours.Before) {
		return err
	}
	return putSetting(tx, previousID, p)
}
