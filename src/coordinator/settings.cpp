#include "coordinator/settings.hpp"

namespace farheap::coordinator {
namespace {

using RollNote = protocol::Roll::Note;

constexpr std::size_t kBytesInANote = sizeof(std::uint64_t);

RollNote note_with_byte(std::size_t offset) {
  return static_cast<RollNote>(static_cast<std::uint64_t>(RollNote::kSettings) +
                               (2 * (offset / kBytesInANote)));
}

std::size_t shift_of_byte(std::size_t offset) { return 8 * (offset % kBytesInANote); }

}  // namespace

std::optional<Settings> Settings::of(const protocol::Roll& roll) {
  const std::uint64_t size = roll.note(RollNote::kSettingsBytes);
  if (size > kBytesInANote * roll.notes.size()) return std::nullopt;
  std::string bytes;
  for (std::size_t offset = 0; offset < size; ++offset) {
    bytes += static_cast<char>(roll.note(note_with_byte(offset)) >> shift_of_byte(offset));
  }
  return protocol::decode<Settings>(bytes);
}

void Settings::attach_to(protocol::Roll& roll) const {
  const std::string bytes = protocol::encode(*this);
  roll.notes[RollNote::kSettingsBytes] = bytes.size();
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    const std::uint64_t byte = static_cast<unsigned char>(bytes[offset]);
    roll.notes[note_with_byte(offset)] |= byte << shift_of_byte(offset);
  }
}

}  // namespace farheap::coordinator
