package redisimport

// These functions convert a RESP2 reply of go-redis. Each returns the zero value for a null.

func asText(reply any) string {
	text, _ := reply.(string)
	return text
}

func asInteger(reply any) int64 {
	integer, _ := reply.(int64)
	return integer
}

func asArray(reply any) []any {
	array, _ := reply.([]any)
	return array
}

func getElement(reply any, index int) any {
	if array := asArray(reply); index < len(array) {
		return array[index]
	}
	return nil
}

// asMap converts an array of alternating names and values.
func asMap(reply any) map[string]any {
	values := make(map[string]any)
	for array := asArray(reply); len(array) >= 2; array = array[2:] {
		values[asText(array[0])] = array[1]
	}
	return values
}

// countTextBytes returns the length of all strings in reply.
func countTextBytes(reply any) int64 {
	byteCount := int64(len(asText(reply)))
	for _, element := range asArray(reply) {
		byteCount += countTextBytes(element)
	}
	return byteCount
}
