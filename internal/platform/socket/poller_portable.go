//go:build !linux

package socket

import "errors"

func (*polledConn) register() error { return errors.ErrUnsupported }
