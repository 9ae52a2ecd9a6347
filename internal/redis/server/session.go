package server

import (
	"io"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"sunkv/internal/redis/acl"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// session is what a client has declared on its connection: protocol, credentials and names.
type session struct {
	config          *Config
	id              int64
	protocol        resp.Protocol
	isAuthenticated bool
	name            string
	// sharingLibrary is the declared element of sharedConnectionLibraries, or "".
	sharingLibrary string
	// reconnectingLibrary is sharingLibrary, or the name of another library that loses a WATCH at a reconnect.
	reconnectingLibrary string
	// resendTimeout is the time after which the declared library resends a command by default, or 0.
	resendTimeout time.Duration
	// sumsKeyCounts is set if the cluster client of the declared library adds the DBSIZE of all nodes.
	sumsKeyCounts bool
	// isBackground is kv.Request.IsBackground of the connection's requests.
	isBackground bool
	// isDemandOff is set by CLIENT DEMAND OFF.
	isDemandOff bool
	// account is nil for the default user. user is its version that has authorized the current command.
	account *account
	user    *acl.User
	// hasUsedTails is set by the first XTAIL.
	hasUsedTails bool
	// waitGrant is that of the oldest subscription, XTAIL or blocking command that may still wait, or nil. Any goroutine may read it.
	waitGrant atomic.Pointer[grant]
	// stopTimer stops the timer that closes an unauthenticated connection. It is nil while none runs.
	stopTimer func() bool
}

func (s *session) reset() {
	s.protocol, s.name, s.isAuthenticated = resp.RESP2, "", s.config.CheckPassword == nil
	s.account, s.isDemandOff, s.hasUsedTails = nil, false, false
	s.setUser(nil)
}

func (s *session) setUser(user *acl.User) {
	s.user, s.isBackground = user, s.isDemandOff || user != nil && user.IsBackground
}

// authenticator returns the error reply to AUTH.
type authenticator func(user, password []byte) error

// updateAuthenticationTimer closes socket unless the client authenticates within stallTimeout, whatever it sends meanwhile.
func (s *session) updateAuthenticationTimer(socket io.Closer) {
	if s.isAuthenticated {
		s.stopAuthenticationTimer()
	} else if s.stopTimer == nil {
		s.stopTimer = s.config.Timers.AfterFunc(stallTimeout, func() { socket.Close() })
	}
}

func (s *session) stopAuthenticationTimer() {
	if s.stopTimer != nil {
		s.stopTimer()
		s.stopTimer = nil
	}
}

func (s *session) applyAuth(arguments [][]byte, authenticate authenticator) error {
	if len(arguments) > 2 {
		return spec.ErrSyntax
	}
	if len(arguments) == 1 {
		if s.config.CheckPassword == nil {
			return spec.Error("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
		}
		arguments = [][]byte{[]byte("default"), arguments[0]}
	}
	return authenticate(arguments[0], arguments[1])
}

func (s *session) applyHello(arguments [][]byte, hasSubscriptions bool, authenticate authenticator) error {
	protocol := s.protocol
	if len(arguments) > 0 {
		version, err := strconv.Atoi(string(arguments[0]))
		if err != nil {
			return spec.Error("ERR Protocol version is not an integer or out of range")
		}
		if version != int(resp.RESP2) && version != int(resp.RESP3) {
			return spec.Error("NOPROTO unsupported protocol version")
		}
		protocol, arguments = resp.Protocol(version), arguments[1:]
	}
	if protocol != s.protocol && hasSubscriptions {
		return spec.Error("ERR HELLO cannot change the protocol of a connection with subscriptions")
	}
	name, err := s.applyHelloOptions(arguments, authenticate)
	if err != nil {
		return err
	}
	if !s.isAuthenticated {
		return spec.Error("NOAUTH HELLO must be called with the client already authenticated, or with the option AUTH <user> <password>")
	}
	if err := s.setName(name); err != nil {
		return err
	}
	s.protocol = protocol
	return nil
}

// applyHelloOptions authenticates if the options say so, and returns the connection's next name.
func (s *session) applyHelloOptions(options [][]byte, authenticate authenticator) (name []byte, err error) {
	name = []byte(s.name)
	for len(options) > 0 && err == nil {
		switch {
		case spec.IsKeyword(options[0], "auth") && len(options) > 2:
			err, options = authenticate(options[1], options[2]), options[3:]
		case spec.IsKeyword(options[0], "setname") && len(options) > 1:
			name, options = options[1], options[2:]
		default:
			err = spec.Errorf("ERR Syntax error in HELLO option '%.128s'", options[0])
		}
	}
	return name, err
}

// appendHello adds the field "ready" after those of Redis, which some libraries read by index.
func (s *session) appendHello(buffer []byte, isReady bool) []byte {
	reply := s.protocol.AppendMap(buffer, 8)
	for _, text := range []string{"server", "sunkv", "version", compatibleVersion, "proto"} {
		reply = resp.AppendBulk(reply, text)
	}
	reply = resp.AppendInteger(reply, int64(s.protocol))
	reply = resp.AppendInteger(resp.AppendBulk(reply, "id"), s.id)
	for _, text := range []string{"mode", "cluster", "role", "master", "modules"} {
		reply = resp.AppendBulk(reply, text)
	}
	reply = resp.AppendBulk(resp.AppendArray(reply, 0), "ready")
	if isReady {
		return resp.AppendInteger(reply, 1)
	}
	return resp.AppendInteger(reply, 0)
}

func (s *session) setName(name []byte) error {
	if len(name) > spec.MaxKeyBytes || slices.ContainsFunc(name, func(character byte) bool { return character <= ' ' || character > '~' }) {
		return spec.Errorf("ERR Client names cannot contain spaces, newlines or special characters, or exceed %d bytes.", spec.MaxKeyBytes)
	}
	s.name = string(name)
	return nil
}

// setDemand applies the argument of CLIENT DEMAND.
func (s *session) setDemand(mode []byte) error {
	if !spec.IsKeyword(mode, "on") && !spec.IsKeyword(mode, "off") {
		return spec.Errorf("ERR CLIENT DEMAND got '%.32s', expected ON or OFF", mode)
	}
	s.isDemandOff = spec.IsKeyword(mode, "off")
	s.setUser(s.user)
	return nil
}
