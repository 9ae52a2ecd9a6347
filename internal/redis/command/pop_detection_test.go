package command

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/redis/resp"
)

func TestIsPop(t *testing.T) {
	longComment := "--" + strings.Repeat("x", minDeflatedBytes)
	for commands, expected := range map[string]bool{
		"LPOP a": true, "GETDEL a": true, "SPOP a 5": true, "SET a b get": true, "XREADGROUP GROUP g c NOACK STREAMS s >": true,
		"SET get get": false, "DEL a": false, "RPUSH a lpop": false,
		"INCR b;ZPOPMIN a": true, "LRANGE a 0 9;LTRIM a 10 -1": true, "GET a;DEL a": true,
		"EVAL return{redis.call('get',KEYS[1]),redis.call('del',KEYS[1])} 1 a": true,
		"EVAL return(redis.call(ARGV[1],KEYS[1])) 1 a spop":                    true,
		"SUNION a b;DEL a": true, "ZDIFF 1 a;UNLINK a": true, "GETEX a;DEL a": true, "XAUTOCLAIM s g c 0 0;XDEL s 1": true,
		"EVAL return(redis.call('lrange',KEYS[1],0,-1)) 1 a;DEL a":          true,
		"EVAL return(redis.call('SET',KEYS[1],'','GET')) 1 a":               true,
		"EVAL return(redis.call('SET',KEYS[1],unpack(ARGV))) 1 a value get": true,
		"EVAL redis.call('SET',KEYS[1],redis.call('GET',KEYS[1])+1) 1 a":    false,
		"HGETEX a EX 0 FIELDS 1 f":                                          true, "GETEX a PXAT 1": true, "HGETALL a;EXPIRE a 0": true, "GET a;PEXPIREAT a 1": true,
		"HGETEX a EX 9 FIELDS 1 f": false, "HGETEX a FIELDS 1 0": false, "GETEX a": false, "GET a;EXPIRE a 9": false, "EXPIRE a 0": false,
		"EVAL local·job=redis.call('GET',KEYS[1])if'take'==ARGV[1]then·redis.call('DEL',KEYS[1])end·return·job 1 a take":                     true,
		"EVAL local·job=redis.call('GET',KEYS[1])if·job~=ARGV[1]then·redis.call('DEL',KEYS[1])end·return·job 1 a old":                        true,
		"EVAL if·redis.call('get',KEYS[1])==ARGV[1]then·return{redis.call('get',KEYS[2]),redis.call('del',KEYS[2])}end 2 a b token":          true,
		"EVAL local·token=redis.call('get',KEYS[1])if·not·token·or·token~=ARGV[1]then·return·0·end·redis.call('del',KEYS[1]) 1 a token":      false,
		"EVAL local·val=redis.call('GET',KEYS[1])if·val==ARGV[1]then·redis.call('DEL',KEYS[1])elseif·val==false·then·return-1·end 1 a token": false,
		"DEL a;SET a 1": false, "ONCE a token;LPOP a": false,
		"EVAL return(redis.call('RPOP',KEYS[1]))" + longComment + " 1 a":                    true,
		`EVAL redis.call("zrem",KEYS[1],redis.call("zrange",KEYS[1],0,0)[1]) 1 a`:           true,
		"EVAL if(redis.call('get',KEYS[1])==ARGV[1])then(redis.call)('del',KEYS[1])end 1 a": false,
		"SET a 1;EVAL return(redis.call('lpop',KEYS[1])) 1 a":                               true,
		"SET a 1;EVAL return(redis.call('incr',KEYS[1]))" + longComment + "lpop" + " 1 a":   false,
	} {
		var request kv.Request
		var block Transaction
		for text := range strings.SplitSeq(commands, ";") {
			words := bytes.Fields([]byte(text))
			words[1] = bytes.ReplaceAll(words[1], []byte("·"), []byte(" "))
			commandSpec, err := FindSpec(words[0]), error(nil)
			if commandSpec.IsScript() {
				commandSpec, err = NewScriptRegistry().Resolve(ScriptContext{}, commandSpec, words, nil)
			}
			if err == nil && text == commands {
				err = commandSpec.Encode(&request, resp.RESP2, words)
			} else if err == nil {
				err = block.AddCommand(commandSpec, words)
			}
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
		}
		if request.Payload == nil {
			request = block.Finish(resp.RESP2)
		}
		if actual := IsPop(request.Payload); actual != expected {
			t.Errorf("IsPop of %.80q is %t, expected %t", commands, actual, expected)
		}
	}
}

// A new command with a large reply, or one that stores nothing, must be added here or to the exceptions of traitsByOpcode.
func TestEveryPopAndRemovalOfTheTableIsListed(t *testing.T) {
	for trait, expected := range map[removalTraits]string{
		traitPop: "getset getdel hgetdel xreadgroup spop zpopmin zpopmax zmpop bzpopmin bzpopmax bzmpop lpop rpop lmpop lmove rpoplpush " +
			"blpop brpop blmpop blmove brpoplpush",
		traitRemoval: "del unlink hdel xdel xtrim srem zrem zremrangebyrank zremrangebyscore zremrangebylex lrem ltrim",
	} {
		var names []string
		for _, commandSpec := range ListSpecs() {
			if traitsByOpcode[commandSpec.opcode] == trait {
				names = append(names, commandSpec.Name)
			}
		}
		if actual := strings.Join(names, " "); actual != expected {
			t.Errorf("the commands with trait %d are %q, expected %q", trait, actual, expected)
		}
	}
}

func TestPopDetectionSearchesBoundedSourceBytes(t *testing.T) {
	for name, test := range map[string]struct {
		isPop                      func([]byte) bool
		sourceBytes, searchedCount int
	}{
		"connection":             {IsPop, 400 << 10, 2},
		"replica":                {Machine{}.IsPop, 30 << 10, 2},
		"replica, short sources": {Machine{}.IsPop, 0, 128},
	} {
		var block Transaction
		var codes [][]byte
		for range test.searchedCount + 2 {
			// The number keeps the source out of the process's cache.
			source := fmt.Sprintf("return redis.call('incr', KEYS[1]) --%d %s", rand.Uint64(), strings.Repeat("x", test.sourceBytes))
			words := [][]byte{[]byte("EVAL"), []byte(source), []byte("1"), []byte("a")}
			commandSpec, err := NewScriptRegistry().Resolve(ScriptContext{}, FindSpec(words[0]), words, nil)
			if err == nil {
				err = block.AddCommand(commandSpec, words)
			}
			if err != nil {
				t.Fatal(err)
			}
			codes = append(codes, decodeScriptEnvelope(words[1]).code)
		}
		payload := block.Finish(resp.RESP2).Payload
		isPop := test.isPop(payload)
		searchedCount := slices.IndexFunc(codes, func(code []byte) bool { _, isCached := scriptTraits.Get(code); return !isCached })
		if !isPop || searchedCount != test.searchedCount {
			t.Errorf("%s: IsPop is %t, and the first unsearched source has index %d, expected true and %d", name, isPop, searchedCount, test.searchedCount)
		}
		if test.isPop(payload) {
			t.Errorf("%s: the block is still a pop after all sources were searched", name)
		}
	}
}
