#include "protocol/roll.hpp"

namespace farheap::protocol {

std::uint64_t Roll::note(Note key) const {
  const auto found = notes.find(key);
  return found == notes.end() ? 0 : found->second;
}

void Roll::move_to_term(std::uint64_t new_term, std::uint64_t new_generation) {
  term = new_term;
  notes[Note::kGeneration] = new_generation;
}

std::uint64_t RollKeeper::offer(const Roll& roll) {
  if (!held_) {
    held_ = roll;
  } else if (roll.term == held_->term || roll.generation() > held_->generation()) {
    if (roll.number > held_->number) held_ = roll;
    held_->move_to_term(roll.term, roll.generation());
  }
  return roll.term;
}

}  // namespace farheap::protocol
