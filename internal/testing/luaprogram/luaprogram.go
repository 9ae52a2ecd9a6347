// Package luaprogram generates random Lua programs.
package luaprogram

import (
	"math/rand/v2"
	"regexp"
	"strings"
)

// programFrame records the values that a program logs, and finally those of its variables and saved closures.
const programFrame = `local output, closures = {}, {}
local function log(...) for i = 1, select('#', ...) do local v = select(i, ...) output[#output+1] = (type(v) == 'table' or type(v) == 'function') and type(v) or tostring(v == 0 and 0 or v) end return ... end
local function pass(...) return ... end
local function num(v) return type(v) == 'number' and v % 100 or 7 end
local t, u = {x = 1, y = {}, m = function(_, ...) return ... end}, 4
local function main(a, b, ...)
local c, d = 3
BODY
log(a, b, c, d)
end
log(main(1, false, 'v', nil, 6))
log(t.x, t.z, t[1], t[2], t.y.x, u)
for i = 1, math.min(#closures, 20) do log(closures[i]()) end
return table.concat(output, ' ')`

// programGrammar maps each nonterminal to its productions. Near the depth limit, only the first three are chosen.
var programGrammar = map[string][]string{
	"V": {"a", "b", "c", "d", "u"},
	"T": {"V", "V", "t.x", "V", "t.z", "t[1]", "t[N]", "t.y.x"},
	"N": {"1", "2", "num(V)", "num(E)", "(N + N)", "N * N", "(N - N)", "(- N)", "N % 3", "#S", "('2' + N)", "(E and N or N)", "select('#', L)", "(K + K)", "(N - K * K)", "(K and N or N)"},
	"K": {"0", "2", "0.5", "(1 + 2)", "(- K)", "(K / 4)", "0x10", "1e2"},
	// The first instruction of each of these is a jump.
	"J": {"(false and 5 or i) < 2", "(nil and a or {x = i < 2}).x", "(true and i) + 1 < 3", "(K and pass)(i < 2)", "not ((false or i) >= 2)", "-(1 and i) > -2", "(nil or i) < 2 and (E)"},
	"S": {"'s'", "''", "type(V)", "(S .. S)", "(S .. 1 .. S)", "(E and S or S)", "(S):upper()"},
	"E": {
		"V", "nil", "N", "V", "V", "true", "false", "S", "t.x", "t[N]", "t[V or 1]", "E and E", "E or E", "(E and E)", "(E or E)", "E and E or E", "not E", "(not (E))", "E == E", "(E ~= E)",
		"(N < N)", "(N >= N)", "(S <= S)", "(M)", "M", "({L})[2]", "({x = E, L}).x", "(V and t or t).x", "{E}", "(function(...) return L end)(L)",
	},
	"M": {"...", "pass()", "log(V)", "pass(L)", "log(L)", "t:m(L)", "unpack({L}, 1, 2)"},
	"L": {"E", "E, E", "M", "E, E, E", "E, M"},
	"B": {"A", "A A", "A A A"},
	"C": {"closures[#closures+1] = function() return a, b, c, d end;", "closures[#closures+1] = function() V = num(V) + 1 return V end;", "log(V);"},
	"X": {"", "if E then break end", "C if E then break end", "if E then local V = E; C break end", "do local V = E; C if E then break end end"},
	"A": {
		"T = E;", "log(L);", "local V = E;", "V = E;", "T, T = L;", "T, T, T = L;", "T = L;", "local V, V = L;", "local V;", "local V = L;", "C", "C",
		"if E then B end", "if E then B else B end", "if E then B elseif E then B else B end", "if E then else B end", "do B end", "if N == 2 then return L end",
		"for V = 1, 2 do B X B end", "for V = N % 3, 0, -1 do X B end", "for V, V in ipairs({1, L}) do B X B end", "for V in next, {1} do B X end", "for a, b, c, d in pairs({5}) do B end",
		"do local i = 0 while i < 2 and (E) do i = i + 1 B X B end end", "do local i = 0 repeat i = i + 1 B X B until i > 1 or E end", "while true do B break end",
		"do local i = 0 while J do i = i + 1 B X B end end",
		"log(pcall(function(...) B error('e', 0) end, L));", "do local function f(V, ...) B return L end log(f(L)) end",
	},
}

var nonterminalPattern = regexp.MustCompile(`\b[A-Z]\b`)

func expandProgram(random *rand.Rand, text string, depth int) string {
	return nonterminalPattern.ReplaceAllStringFunc(text, func(nonterminal string) string {
		productions := programGrammar[nonterminal]
		if depth <= 0 {
			productions = productions[:3]
		}
		return expandProgram(random, productions[random.IntN(len(productions))], depth-1)
	})
}

// Generate returns a script that calls no command, and whose reply describes what it has computed.
func Generate(random *rand.Rand) string {
	return strings.Replace(programFrame, "BODY", expandProgram(random, "B", 2+random.IntN(5)), 1)
}
