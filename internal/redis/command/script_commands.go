package command

import (
	"strconv"

	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

// connectionSpecs holds the commands that a script can call, and that a connection otherwise answers itself.
var connectionSpecs = map[string]*Spec{
	"publish":  publishSpec,
	"spublish": shardPublishSpec,
	"ping":     {Command: spec.Command{Name: "ping", Arity: -1}, run: runPing},
	"echo":     {Command: spec.Command{Name: "echo", Arity: 2}, run: runPing},
	"select":   {Command: spec.Command{Name: "select", Arity: 2}, run: runSelect},
}

// findScriptSpec returns the command of the given name, or nil unless scripts can call it.
func findScriptSpec(name []byte) *Spec {
	switch found := FindSpec(name); {
	case found == nil:
		return spec.FindByName(connectionSpecs, name)
	case found.IsScript() || found.IsWatch() || found.opcode == opcodeOnce || found.opcode == opcodeRequire:
		return nil
	default:
		return found
	}
}

func runPing(e *execution, arguments [][]byte) error {
	if len(arguments) > 1 {
		return spec.NewArityError(e.spec.Name)
	}
	if len(arguments) == 0 {
		e.reply = resp.AppendSimple(e.reply, "PONG")
	}
	return e.replyBulks(arguments)
}

// CheckDatabase returns the error reply to SELECT, or nil.
func CheckDatabase(index []byte) error {
	if string(index) != "0" {
		return spec.Errorf("ERR DB index is out of range: got %.32q, and only database 0 exists", index)
	}
	return nil
}

func runSelect(e *execution, arguments [][]byte) error {
	if err := CheckDatabase(arguments[0]); err != nil {
		return err
	}
	return e.replyOK()
}

// runTime returns the timestamp of the entry or of the read.
func runTime(e *execution, _ [][]byte) error {
	e.reply = resp.AppendStrings(e.reply, strconv.FormatInt(e.now/1000, 10), strconv.FormatInt(e.now%1000*1000, 10))
	return nil
}
