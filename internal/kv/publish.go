package kv

import "fmt"

// ErrPublishWindowFull refuses a message while earlier ones wait for a link. The Go client recognizes its text.
var ErrPublishWindowFull = fmt.Errorf("%w: published messages exceed the capacity of a link", ErrUnavailable)
