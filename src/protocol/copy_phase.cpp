#include "protocol/copy_phase.hpp"

namespace farheap::protocol {

bool may_become(CopyPhase from, CopyPhase to) {
  using enum CopyPhase;
  if (from == to) return true;
  switch (to) {
    case kAbsent:
    case kFilling:
    case kComplete:
      return true;
    case kOusted:
    case kRolledBack:
    case kReturned:
      // Nothing may count on a released copy until its server has answered a recall.
      return from != kAbsent && from != kReleased;
    case kRollingBack:
      return from == kOusted || from == kRolledBack || from == kReturned;
    case kReleased:
      return from != kAbsent;
    case kRecalled:
      break;
  }
  return from == kReleased;
}

std::string_view name_of(CopyPhase phase) {
  using enum CopyPhase;
  switch (phase) {
    case kAbsent:
      return "absent";
    case kFilling:
      return "filling";
    case kComplete:
      return "complete";
    case kOusted:
      return "ousted";
    case kRolledBack:
      return "rolled back";
    case kReturned:
      return "returned";
    case kRollingBack:
      return "rolling back";
    case kReleased:
      return "released";
    case kRecalled:
      break;
  }
  return "recalled";
}

}  // namespace farheap::protocol
