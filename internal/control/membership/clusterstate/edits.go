package clusterstate

import (
	"errors"

	"sunkv/internal/topology"
)

// NewEdit returns an Edit that applies change to the entry of id, unless that entry differs from the one in s by then.
func (s *State) NewEdit(id topology.NodeID, change isEdit_Change) *Edit {
	return &Edit{MemberId: uint64(id), MemberVersion: s.FindMember(id).GetVersion(), Change: change}
}

// Apply makes the change of edit. A repeated or delayed edit changes nothing.
func (e *Editor) Apply(edit *Edit, isAlive func(topology.NodeID) bool) error {
	id := topology.NodeID(edit.GetMemberId())
	member := e.Next.FindMember(id)
	if member.GetVersion() != edit.GetMemberVersion() || member == nil && edit.GetAdmission() == nil {
		return nil
	}
	switch change := edit.Change.(type) {
	case *Edit_Admission:
		return e.AdmitBoot(change.Admission.ToNode(), change.Admission.GetAdmittedBootId(), isAlive)
	case *Edit_HasReturned:
		e.ChangeStatus(id, Status_STATUS_LOST, Status_STATUS_ACTIVE)
	case *Edit_Release:
		return e.releaseSlots(id, change.Release.GetRemainingSlots())
	case *Edit_IsDrained:
		e.ChangeStatus(id, Status_STATUS_DRAINING, Status_STATUS_REMOVED)
	case *Edit_Versions:
		e.Next.ClusterVersion = max(e.Next.ClusterVersion, change.Versions.GetFormatVersion())
		e.EditMember(id).MaxVersion = change.Versions.GetMaxVersion()
	default:
		return errors.New("the edit has a change that this binary does not know")
	}
	return nil
}
