package script

// scopeStack resolves the names of local variables during a traversal of a syntax tree.
type scopeStack[Variable any] struct {
	names  []string
	byName map[string][]*Variable
}

func (s *scopeStack[Variable]) declareVariable(name string, variable *Variable) {
	if s.byName == nil {
		s.byName = make(map[string][]*Variable)
	}
	s.names, s.byName[name] = append(s.names, name), append(s.byName[name], variable)
}

// findVariable returns nil for a global.
func (s *scopeStack[Variable]) findVariable(name string) *Variable {
	if variables := s.byName[name]; len(variables) > 0 {
		return variables[len(variables)-1]
	}
	return nil
}

// openScope returns a function that removes the variables that were declared since.
func (s *scopeStack[Variable]) openScope() (closeScope func()) {
	outerCount := len(s.names)
	return func() {
		for _, name := range s.names[outerCount:] {
			s.byName[name] = s.byName[name][:len(s.byName[name])-1]
		}
		s.names = s.names[:outerCount]
	}
}
