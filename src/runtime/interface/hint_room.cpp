#include "runtime/interface/hint_room.hpp"

#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

void HintRoom::take() {
  writer_ = &Caller::current();
  is_needed_ = false;
  is_taken_ = true;
}

bool HintRoom::ask_back() {
  is_needed_ = true;
  return writer_ != &Caller::current();
}

}  // namespace farheap::runtime
