package survey_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// comparisonRules maps the prefix of a template to the form in which its replies must equal Valkey's.
var comparisonRules = map[string]func(reply any) string{
	"": formatReply,
	// The order of the elements is unspecified.
	"sorted": func(reply any) string { return formatUnordered(reply, 1) },
	"pairs":  func(reply any) string { return formatUnordered(reply, 2) },
	// The content is random, or specific to the server.
	"type": func(reply any) string { return fmt.Sprintf("%T", reply) },
}

func cutComparisonRule(line string) (template string, format func(any) string) {
	rule, template, found := strings.Cut(line, ": ")
	if !found {
		rule, template = "", line
	}
	return template, comparisonRules[rule]
}

func formatReply(reply any) string {
	switch reply := reply.(type) {
	case string:
		return strconv.Quote(reply)
	case []any:
		elements := make([]string, len(reply))
		for index, element := range reply {
			elements[index] = formatReply(element)
		}
		return "[" + strings.Join(elements, " ") + "]"
	}
	return fmt.Sprint(reply)
}

func formatUnordered(reply any, groupLength int) string {
	elements, isArray := reply.([]any)
	if !isArray {
		return formatReply(reply)
	}
	var groups []string
	for group := range slices.Chunk(elements, groupLength) {
		groups = append(groups, formatReply(group))
	}
	slices.Sort(groups)
	return strings.Join(groups, "")
}
