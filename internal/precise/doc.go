// Package precise sleeps with a resolution of microseconds, without blocking a thread.
package precise
