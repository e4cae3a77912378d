package seal

import "laneway/internal/config"

// TunnelKeys is what the control goroutine needs to install a tunnel and to send its first messages.
// Deriving them is a sixth of its work on an arrival, so another goroutine may do that.
type TunnelKeys struct {
	// Nebula seals Nebula's messages. The rest are set only if lanes were offered.
	Nebula             Key
	Control            Key
	BaseSend, BaseRecv Secret
}

// NewTunnelKeys takes the keys of a base handshake.
func NewTunnelKeys(c config.Cipher, send, recv Secret, offered bool, list *Keys) *TunnelKeys {
	k := &TunnelKeys{Nebula: NewKey(c, func() Secret { return send }, list)}
	if offered {
		k.Control = ControlKey(c, send, list)
		k.BaseSend, k.BaseRecv = BaseLaneSecret(c, send), BaseLaneSecret(c, recv)
	}
	return k
}

// ControlKey returns that of one direction of lane control, given Nebula's key for that direction.
func ControlKey(c config.Cipher, nebula Secret, list *Keys) Key {
	return NewKey(c, func() Secret { return ControlSecret(c, nebula) }, list)
}

// Expand does what the first use of each key would.
func (k *TunnelKeys) Expand() {
	k.Nebula.get()
	if k.Control.lazyCipher != nil {
		k.Control.get()
	}
}
