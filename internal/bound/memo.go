package bound

import (
	"encoding/json"
	"sync"
)

// MaxMemo bounds the entries of a Memo.
const MaxMemo = 1 << 15

// Memo is a map that is worth keeping across restarts. Once it is full, a new entry takes the place of a random one.
// It is safe for concurrent use, and the zero Memo is empty.
type Memo[K, V comparable] struct {
	mu      sync.RWMutex
	entries map[K]V
	changes uint64
}

type memoEntry[K, V comparable] struct {
	Key   K `json:"key"`
	Value V `json:"value,omitzero"`
}

// Get returns a key's value.
func (m *Memo[K, V]) Get(key K) (value V, ok bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	value, ok = m.entries[key]
	return value, ok
}

// Put is no dearer than Get if it changes nothing.
func (m *Memo[K, V]) Put(key K, value V) {
	if old, ok := m.Get(key); ok && old == value {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries == nil {
		m.entries = map[K]V{}
	}
	if delete(m.entries, key); len(m.entries) >= MaxMemo {
		for other := range m.entries {
			delete(m.entries, other)
			break
		}
	}
	m.entries[key] = value
	m.changes++
}

// Changes counts those so far.
func (m *Memo[K, V]) Changes() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.changes
}

// MarshalJSON lists the entries, in no order.
func (m *Memo[K, V]) MarshalJSON() ([]byte, error) {
	m.mu.RLock()
	list := make([]memoEntry[K, V], 0, len(m.entries))
	for key, value := range m.entries {
		list = append(list, memoEntry[K, V]{key, value})
	}
	m.mu.RUnlock()
	return json.Marshal(list)
}

// UnmarshalJSON adds to the entries.
func (m *Memo[K, V]) UnmarshalJSON(data []byte) error {
	var list []memoEntry[K, V]
	if err := json.Unmarshal(data, &list); err != nil {
		return err
	}
	for _, e := range list {
		m.Put(e.Key, e.Value)
	}
	return nil
}
