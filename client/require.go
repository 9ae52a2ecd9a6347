package client

import (
	"context"

	"github.com/redis/go-redis/v9"
)

// RequireValue makes a block of TxPipelined conditional on key holding the string value. Conditions are checked before
// any command of the block. If one is false, nothing runs, and the block's error satisfies IsConditionFailed.
func RequireValue(ctx context.Context, block redis.Pipeliner, key string, value any) {
	block.Do(ctx, "require", key, "eq", value)
}

// RequireAbsent makes a block conditional on key not existing.
func RequireAbsent(ctx context.Context, block redis.Pipeliner, key string) {
	block.Do(ctx, "require", key, "absent")
}

// RequireField makes a block conditional on a field of the hash key holding value.
func RequireField(ctx context.Context, block redis.Pipeliner, key, field string, value any) {
	block.Do(ctx, "require", key, "field", field, "eq", value)
}

// RequireFieldAbsent makes a block conditional on the hash key not having field.
func RequireFieldAbsent(ctx context.Context, block redis.Pipeliner, key, field string) {
	block.Do(ctx, "require", key, "field", field, "absent")
}
