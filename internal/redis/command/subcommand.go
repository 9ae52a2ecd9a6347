package command

import "sunkv/internal/redis/spec"

// IsSubcommand reports whether arguments are the keyword name and operandCount more.
func IsSubcommand(arguments [][]byte, name string, operandCount int) bool {
	return len(arguments) == operandCount+1 && spec.IsKeyword(arguments[0], name)
}

// NewSubcommandError returns the reply to arguments that are no valid subcommand of the command name.
func NewSubcommandError(name string, arguments [][]byte) error {
	return spec.Errorf("ERR unknown subcommand or wrong number of arguments for '%s %.128s'", name, arguments[0])
}
