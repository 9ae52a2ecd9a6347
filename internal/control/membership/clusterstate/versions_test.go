package clusterstate

import (
	"bytes"
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sunkv/internal/topology"
)

var unknownField = protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)

// This also fails for a new field of State that copyShallow omits.
func TestDifferenceCarriesEveryField(t *testing.T) {
	encoded, fields := bytes.Clone(unknownField), (&State{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); field.Kind() {
		case protoreflect.MessageKind:
			encoded = protowire.AppendBytes(protowire.AppendTag(encoded, field.Number(), protowire.BytesType), unknownField)
		case protoreflect.StringKind, protoreflect.BytesKind:
			encoded = protowire.AppendString(protowire.AppendTag(encoded, field.Number(), protowire.BytesType), "text")
		case protoreflect.Fixed64Kind:
			encoded = protowire.AppendFixed64(protowire.AppendTag(encoded, field.Number(), protowire.Fixed64Type), 1)
		default:
			encoded = protowire.AppendVarint(protowire.AppendTag(encoded, field.Number(), protowire.VarintType), 1)
		}
	}
	next := &State{}
	if err := next.UnmarshalVT(encoded); err != nil {
		t.Fatal(err)
	}
	next.Version, next.BaseVersion, next.Members[0].Version, next.UsersVersion = 2, 0, 2, 2
	base := &State{ClusterId: 1, Version: 1, RecoveryVersion: 1, SystemShards: next.SystemShards, InitialRegions: next.InitialRegions}
	if merged := base.Merge(next.Subtract(1)); !proto.Equal(merged, next) {
		t.Errorf("the merged state is %v, expected %v", merged, next)
	}
}

func TestEditsKeepUnknownFields(t *testing.T) {
	node := topology.Node{ID: 1, Name: "a", Region: "tokyo", PeerAddress: "old"}
	state := &State{
		Members: []*Member{NewMember(node)}, unknownFields: unknownField,
		Settings: []byte(`{"later": {"id": 18446744073709551615}, "regional_addresses": {"tokyo": "balancer:1"}}`),
	}
	state.Members[0].unknownFields, node.PeerAddress = unknownField, "new"
	e := NewEditor(&Layout{State: state})
	if err := errors.Join(e.AdmitNode(node, nil), e.PatchSettings([]byte(`{"policy": "static", "regional_addresses": {"tokyo": ""}}`))); err != nil {
		t.Fatal(err)
	}
	if member := e.Next.Members[0]; !bytes.Equal(e.Next.unknownFields, unknownField) || !bytes.Equal(member.unknownFields, unknownField) || member.PeerAddress != "new" {
		t.Errorf("the next state is %v, expected the new address and both unknown fields", e.Next)
	}
	for text, isExpected := range map[string]bool{`"later":{"id":18446744073709551615}`: true, `"policy":"static"`: true, "balancer": false} {
		if bytes.Contains(e.Next.Settings, []byte(text)) != isExpected {
			t.Errorf("the settings are %s, expected the presence of %s to be %t", e.Next.Settings, text, isExpected)
		}
	}
}
