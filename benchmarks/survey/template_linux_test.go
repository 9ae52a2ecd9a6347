package survey_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
)

// inputSize gives the elements of a collection, the elements of one command, and the length of a value.
type inputSize struct {
	name                                 string
	elementCount, batchCount, valueBytes int
}

// drawInputSizes varies the sizes by seed, so that no threshold of the server can be fitted to them.
func drawInputSizes(random *rand.Rand) []inputSize {
	vary := func(base int) int { return base + random.IntN(base/4+1) }
	return []inputSize{{"small", vary(20), vary(4), vary(100)}, {"large", vary(*largeElementCount), vary(800), vary(400_000)}}
}

// request holds the commands of one round trip.
type request [][]string

// generator expands templates for one shard.
type generator struct {
	inputSize
	shard  string
	random *rand.Rand
}

// expandTemplate splits template into words, and into commands at ";". It repeats the words between "[" and "]" for each $j from
// firstIndex to before endIndex. "@" is the hash tag, $i and $k are requestIndex, $n is elementCount, $r is a random index below it,
// $batch is batchCount, and $value has valueBytes. A key of scriptSources is that script.
func (g generator) expandTemplate(template string, requestIndex, firstIndex, endIndex int) (commands request) {
	expandWords := func(text string, elementIndex int) (words []string) {
		for word := range strings.FieldsSeq(text) {
			if source, found := scriptSources[word]; found {
				words = append(words, source)
				continue
			}
			words = append(words, os.Expand(strings.ReplaceAll(word, "@", "{"+g.shard+"}"), func(name string) string {
				return g.expandVariable(name, requestIndex, elementIndex)
			}))
		}
		return words
	}
	for command := range strings.SplitSeq(template, ";") {
		prefix, repeated, _ := strings.Cut(command, "[")
		repeated, suffix, _ := strings.Cut(repeated, "]")
		words := expandWords(prefix, 0)
		for elementIndex := firstIndex; elementIndex < endIndex; elementIndex++ {
			words = append(words, expandWords(repeated, elementIndex)...)
		}
		commands = append(commands, slices.Concat(words, expandWords(suffix, 0)))
	}
	return commands
}

func (g generator) expandVariable(name string, requestIndex, elementIndex int) string {
	switch name {
	case "i", "k":
		return strconv.Itoa(requestIndex)
	case "j":
		return strconv.Itoa(elementIndex)
	case "n":
		return strconv.Itoa(g.elementCount)
	case "r":
		return strconv.Itoa(g.random.IntN(g.elementCount))
	case "batch":
		return strconv.Itoa(g.batchCount)
	case "value":
		value := make([]byte, g.valueBytes)
		for index := range value {
			value[index] = 'a' + byte(g.random.IntN(26))
		}
		return string(value)
	}
	panic("unknown template variable $" + name)
}

// generateFill returns the requests that run template for each element index: as $j in batches, or as $k one at a time.
func (g generator) generateFill(template string) (requests []request) {
	if !strings.Contains(template, "$") {
		return []request{g.expandTemplate(template, 0, 0, 0)}
	}
	for firstIndex := 0; firstIndex < g.elementCount; firstIndex += g.batchCount {
		endIndex := min(firstIndex+g.batchCount, g.elementCount)
		commands := g.expandTemplate(template, firstIndex, firstIndex, endIndex)
		for index := firstIndex + 1; index < endIndex && strings.Contains(template, "$k"); index++ {
			commands = append(commands, g.expandTemplate(template, index, 0, 0)...)
		}
		requests = append(requests, commands)
	}
	return requests
}
