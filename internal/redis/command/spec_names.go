package command

import "sunkv/internal/redis/spec"

// The server uses these declarations of package spec through this package.

// Error is spec.Error.
type Error = spec.Error

// These are the constants of package spec.
const (
	DefaultShard     = spec.DefaultShard
	ErrSyntax        = spec.ErrSyntax
	MaxArgumentCount = spec.MaxArgumentCount
	MaxKeyBytes      = spec.MaxKeyBytes
	MaxReplyBytes    = spec.MaxReplyBytes
	MaxRequestBytes  = spec.MaxRequestBytes
	MaxValueBytes    = spec.MaxValueBytes
)

// Errorf is spec.Errorf.
func Errorf(format string, arguments ...any) error { return spec.Errorf(format, arguments...) }

// NewArityError is spec.NewArityError.
func NewArityError(name string) error { return spec.NewArityError(name) }

// IsKeyword is spec.IsKeyword.
func IsKeyword(argument []byte, keyword string) bool { return spec.IsKeyword(argument, keyword) }

// FindByName is spec.FindByName.
func FindByName[Entry any](table map[string]*Entry, name []byte) *Entry {
	return spec.FindByName(table, name)
}

// FindChannelShard is spec.FindChannelShard.
func FindChannelShard(channel []byte) (string, error) { return spec.FindChannelShard(channel) }

// FindPatternShard is spec.FindPatternShard.
func FindPatternShard(pattern []byte) (string, error) { return spec.FindPatternShard(pattern) }

// FindShardName is spec.FindShardName.
func FindShardName(key []byte) string { return spec.FindShardName(key) }

// FindSlotName is spec.FindSlotName.
func FindSlotName(key []byte) []byte { return spec.FindSlotName(key) }
