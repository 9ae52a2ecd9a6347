package command

import (
	"bytes"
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
