package redisimport

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"sunkv/internal/redis/spec"
)

const (
	// maxCommandBytes leaves space in a request for ONCE, REQUIRE and the names of temporary keys.
	maxCommandBytes = spec.MaxRequestBytes - 1024
	// argumentOverheadBytes bounds the length prefix of an argument in a request.
	argumentOverheadBytes = 4
	// maxCommandElementCount and commandSplitBytes end a command that adds several elements.
	maxCommandElementCount, commandSplitBytes = 1000, 64 << 10
	// subnormalScoreWeight is the work of parsing a score near the smallest float, in elements.
	subnormalScoreWeight = 20
)

// unsupportedError is the reason why the cluster cannot store a key.
type unsupportedError string

func (e unsupportedError) Error() string { return string(e) }

func isUnsupported(err error) bool {
	_, found := errors.AsType[unsupportedError](err)
	return found
}

func checkLimit(item string, actual, limit int, unit string) error {
	if actual > limit {
		return unsupportedError(fmt.Sprintf("%s has %d %s, and the limit is %d", item, actual, unit, limit))
	}
	return nil
}

func checkName(item string, name any) error {
	return checkLimit(item, len(asText(name)), spec.MaxKeyBytes, "bytes")
}

func checkKey(key, typeName string) error {
	if kindsByType[typeName] == nil {
		return unsupportedError(fmt.Sprintf("the type %q is not supported", typeName))
	} else if _, err := spec.InternShardName(spec.FindHashTag([]byte(key))); err != nil {
		return unsupportedError(strings.TrimPrefix(err.Error(), "ERR "))
	}
	return checkName("the key", key)
}

// command builds a part of a value. Its key is chosen when it is sent.
type command struct {
	// words has a placeholder for the key at keyIndex.
	words    []any
	keyIndex int
	// byteCount bounds the size without the key, and weight counts the elements that the command changes.
	byteCount, weight int
}

// newCommand takes the command's name, with its subcommand if it has one, and the arguments after the key.
func newCommand(name string, arguments ...any) command {
	added := command{words: make([]any, 0, 3+len(arguments)), byteCount: argumentOverheadBytes, weight: 1}
	for word := range strings.FieldsSeq(name) {
		added.addArguments(word)
	}
	added.keyIndex, added.words = len(added.words), append(added.words, nil)
	added.addArguments(arguments...)
	return added
}

// addArguments takes strings and integers.
func (c *command) addArguments(arguments ...any) {
	const maxIntegerBytes = 20
	for _, argument := range arguments {
		if text, isText := argument.(string); isText {
			c.byteCount += argumentOverheadBytes + len(text)
		} else {
			c.byteCount += argumentOverheadBytes + maxIntegerBytes
		}
	}
	c.words = append(c.words, arguments...)
}

// converter emits the commands for one value. After an error, its methods do nothing.
type converter struct {
	emit func(command) error
	// open is the command that collects elements, unless it has no words.
	open command
	err  error
}

func (c *converter) require(err error) {
	if c.err == nil {
		c.err = err
	}
}

func (c *converter) addCommand(added command) {
	c.require(checkLimit("a value with its command", added.byteCount, maxCommandBytes, "bytes"))
	c.require(checkLimit("a stream entry with its command", len(added.words), spec.MaxArgumentCount, "words"))
	if c.err == nil {
		c.err = c.emit(added)
	}
}

// addElement appends the arguments of one element to a command of the given name.
func (c *converter) addElement(name string, weight int, arguments ...any) {
	if c.open.weight >= maxCommandElementCount || c.open.byteCount+len(asText(arguments[len(arguments)-1])) > commandSplitBytes {
		c.closeCommand()
	}
	if c.open.words == nil {
		c.open = newCommand(name)
	}
	c.open.addArguments(arguments...)
	c.open.weight += weight
}

func (c *converter) closeCommand() {
	if c.open.words != nil {
		c.addCommand(c.open)
		c.open = command{}
	}
}

// convertValue reads the rest of value, and passes the commands that create it to emit, without the key's expiry. exists is
// false if the key was deleted meanwhile.
func (s *source) convertValue(ctx context.Context, value *sourceValue, emit func(command) error) (exists bool, err error) {
	c := &converter{emit: emit}
	switch value.kind {
	case nil:
		return false, checkKey(value.key, value.typeName)
	case stringKind:
		c.addCommand(newCommand("set", value.reply))
	case streamKind:
		s.convertStream(ctx, value, c)
	default:
		for c.addElements(value); value.isScanned && c.err == nil && asText(getElement(value.reply, 0)) != "0"; c.addElements(value) {
			value.reply, err = s.readPage(ctx, value, value.reply, value.kind.scanName, value.key, getElement(value.reply, 0))
			if value.reply == nil || err != nil {
				return false, err
			}
			c.require(s.readFieldExpiries(ctx, []*sourceValue{value}))
		}
		c.closeCommand()
	}
	return value.expiryMs != missingExpiry, c.err
}

// addElements converts a whole collection or one page.
func (c *converter) addElements(value *sourceValue) {
	elements := value.elements()
	for index := 0; index < len(elements) && c.err == nil; index++ {
		switch element := elements[index]; value.kind {
		case listKind:
			c.addElement("rpush", 1, element)
		case setKind:
			c.require(checkName("a member", element))
			c.addElement("sadd", 1, element)
		case sortedSetKind:
			index++
			weight := 2
			if strings.Contains(asText(elements[index]), "e-3") {
				weight += subnormalScoreWeight
			}
			c.addElement("zadd", weight, elements[index], element)
		case hashKind:
			index++
			c.require(checkName("a field name", element))
			if expiryMs := asInteger(getElement(value.fieldExpiries, index/2)); expiryMs > 0 {
				added := newCommand("hsetex", "pxat", expiryMs, "fields", "1", element, elements[index])
				added.weight = expiringFieldWeight
				c.addCommand(added)
			} else if expiryMs != missingExpiry {
				c.addElement("hset", 1, element, elements[index])
			}
		}
	}
}
