package chatload

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"
)

// createValue returns incompressible bytes with a checksum that also covers label.
func createValue(random *rand.Rand, label string, sizeBytes int) string {
	value := make([]byte, 4, sizeBytes+8)
	for len(value) < sizeBytes {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	binary.LittleEndian.PutUint32(value, crc32.Update(crc32.ChecksumIEEE([]byte(label)), crc32.IEEETable, value[4:sizeBytes]))
	return string(value[:sizeBytes])
}

func checkValue(value, label string) error {
	if len(value) < 4 || binary.LittleEndian.Uint32([]byte(value[:4])) != crc32.ChecksumIEEE([]byte(label+value[4:])) {
		return fmt.Errorf("value of %d bytes was not written for %s", len(value), label)
	}
	return nil
}

// object is a channel, a document or a user's read positions. Each write increments its version by 1.
type object struct {
	key            string
	initialVersion uint64
	mutex          sync.Mutex
	// knownVersion is the highest version that any client has seen, and startedVersion the highest that can exist.
	knownVersion, startedVersion uint64
	pendingWriteCount            int
	// writeEnd is the latest end of a write, plus the time in which its commit reaches every region.
	writeEnd time.Time
}

func newObject(key string, version uint64) *object {
	return &object{key: key, initialVersion: version, knownVersion: version, startedVersion: version}
}

func (o *object) startWrite() (finishWrite func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.startedVersion++
	o.pendingWriteCount++
	return func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.pendingWriteCount--
		o.writeEnd = time.Now().Add(130 * time.Millisecond)
	}
}

func (o *object) hasWriteSince(start time.Time) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.pendingWriteCount > 0 || o.writeEnd.After(start)
}

// startCheck must be called before a request is sent. increment is 1 for a write, and 0 for a read.
func (o *object) startCheck(increment uint64) (checkVersion func(uint64) error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	minimum := o.knownVersion + increment
	return func(version uint64) error {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if version < minimum || version > o.startedVersion {
			return fmt.Errorf("%s has version %d: expected %d to %d", o.key, version, minimum, o.startedVersion)
		}
		o.knownVersion = max(o.knownVersion, version)
		return nil
	}
}

// read is a command and the check of its reply. target is nil if no write can change the reply.
type read struct {
	words      command
	target     *object
	checkReply func(reply) error
}

func (o *object) buildVersionRead() read {
	checkVersion := o.startCheck(0)
	return read{command{"HGET", o.key, "version"}, o, func(r reply) error { return checkVersion(r.parseNumber()) }}
}

func (o *object) buildHashRead() read {
	checkVersion := o.startCheck(0)
	return read{command{"HGETALL", o.key}, o, func(r reply) error {
		var version uint64
		for index := 0; index < len(r.elements); index += 2 {
			if field, value := r.elements[index].text, r.findElement(index+1); field == "version" {
				version = value.parseNumber()
			} else if err := checkValue(value.text, o.key+"/"+field); err != nil {
				return err
			}
		}
		return checkVersion(version)
	}}
}

// formatEntryLabel gives all entries after the preload one label, because their writers do not know their ids.
func (o *object) formatEntryLabel(version uint64) string {
	return o.key + "/" + strconv.FormatUint(min(version, o.initialVersion+1), 10)
}

// buildPageRead reads count entries down from lastVersion, or from the tail if that is 0. Version V has the id 1-V.
func (o *object) buildPageRead(lastVersion uint64, count int) read {
	checkVersion := o.startCheck(0)
	end, target := "+", o
	if lastVersion > 0 {
		end, target = fmt.Sprint("1-", lastVersion), nil
	}
	return read{command{"XREVRANGE", o.key + ":log", end, "-", "COUNT", strconv.Itoa(count)}, target, func(r reply) error {
		newest := lastVersion
		if newest == 0 {
			newest = parseEntryVersion(r.findElement(0))
			if err := checkVersion(newest); err != nil {
				return err
			}
		}
		if len(r.elements) != count {
			return fmt.Errorf("page of %s has %d entries: expected %d", o.key, len(r.elements), count)
		}
		for index, entry := range r.elements {
			expected := newest - uint64(index)
			if actual := parseEntryVersion(entry); actual != expected {
				return fmt.Errorf("page of %s has entry %d: expected %d", o.key, actual, expected)
			} else if err := checkValue(entry.findElement(1).findElement(1).text, o.formatEntryLabel(expected)); err != nil {
				return err
			}
		}
		return nil
	}}
}

func parseEntryVersion(entry reply) uint64 {
	return reply{text: strings.TrimPrefix(entry.findElement(0).text, "1-")}.parseNumber()
}

func (o *object) buildFieldWrite(random *rand.Rand, fieldIndex, valueBytes int) command {
	field := strconv.Itoa(fieldIndex)
	return command{"HSET", o.key, field, createValue(random, o.key+"/"+field, valueBytes)}
}

func (o *object) buildAppend(random *rand.Rand) command {
	return command{"XADD", o.key + ":log", "1-*", "m", createValue(random, o.formatEntryLabel(math.MaxUint64), liveValueBytes)}
}

func buildStringRead(key string) read {
	return read{command{"GET", key}, nil, func(r reply) error { return checkValue(r.text, key) }}
}

func listCommands(reads []read) (commands []command) {
	for _, request := range reads {
		commands = append(commands, request.words)
	}
	return commands
}
