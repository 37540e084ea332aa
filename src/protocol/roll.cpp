#include "protocol/roll.hpp"

namespace farheap::protocol {
namespace {

constexpr std::size_t kBytesInANote = sizeof(std::uint64_t);

Roll::Note note_with_byte(Roll::Attachment place, std::size_t offset) {
  return Roll::Note{place.first + (2 * (offset / kBytesInANote))};
}

std::size_t shift_of_byte(std::size_t offset) { return 8 * (offset % kBytesInANote); }

}  // namespace

std::uint64_t Roll::note(Note key) const {
  const auto found = notes.find(key);
  return found == notes.end() ? 0 : found->second;
}

std::string Roll::attached(Attachment place) const {
  const std::uint64_t size = note(Note{place.size_key});
  if (size > kBytesInANote * notes.size()) return {};
  std::string bytes;
  for (std::size_t offset = 0; offset < size; ++offset) {
    bytes += static_cast<char>(note(note_with_byte(place, offset)) >> shift_of_byte(offset));
  }
  return bytes;
}

void Roll::attach(Attachment place, std::string_view bytes) {
  notes[Note{place.size_key}] = bytes.size();
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    const std::uint64_t byte = static_cast<unsigned char>(bytes[offset]);
    notes[note_with_byte(place, offset)] |= byte << shift_of_byte(offset);
  }
}

PoolIdentity Roll::pool() const {
  return decode<PoolIdentity>(attached(kPool)).value_or(PoolIdentity{});
}

void Roll::move_to_term(std::uint64_t new_term, std::uint64_t new_generation) {
  term = new_term;
  notes[Note::kGeneration] = new_generation;
}

std::uint64_t RollKeeper::offer(const Roll& roll) {
  if (!held_) held_ = roll;
  const PoolIdentity own = held_->pool();
  const PoolId offered = roll.pool().id;
  if (own.id != 0 && offered != 0 && offered != own.id) return roll.term;
  if (roll.term != held_->term && roll.generation() <= held_->generation()) return roll.term;
  if (roll.number > held_->number) {
    held_ = roll;
    if (own.id != 0 && offered == 0) held_->attach(Roll::kPool, encode(own));
  }
  held_->move_to_term(roll.term, roll.generation());
  return roll.term;
}

}  // namespace farheap::protocol
