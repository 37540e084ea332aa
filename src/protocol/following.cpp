#include "protocol/following.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace farheap::protocol {
namespace {

constexpr std::size_t kHeapIdBytes = sizeof(std::uint64_t);
constexpr std::size_t kPointerBytes = 2 * kHeapIdBytes;

using SixteenBytes = char __attribute__((vector_size(16)));

// Whether the ID may start at any of the next sixteen bytes, by its first and last.
bool may_start_among_sixteen(const char* at, std::uint64_t id) {
  SixteenBytes firsts;
  SixteenBytes lasts;
  std::memcpy(&firsts, at, sizeof firsts);
  std::memcpy(&lasts, at + kHeapIdBytes - 1, sizeof lasts);
  const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(
      (firsts == static_cast<char>(id)) & (lasts == static_cast<char>(id >> 56)));
  return (halves[0] | halves[1]) != 0;
}

}  // namespace

ValuePointers::ValuePointers(std::string_view value, const PointerHeaps& heaps) {
  if (value.size() < kPointerBytes || value.size() > kMaxFollowedValueBytes) return;
  const std::size_t starts = value.size() - kPointerBytes + 1;
  for (const std::uint64_t heap : heaps.all()) {
    for (std::size_t first = 0; first < starts; first += sizeof(SixteenBytes)) {
      const std::size_t end = std::min(first + sizeof(SixteenBytes), starts);
      if (end - first == sizeof(SixteenBytes) && !may_start_among_sixteen(&value[first], heap))
        continue;
      for (std::size_t at = first; at < end && count < numbers.size(); ++at) {
        if (load<std::uint64_t>(&value[at]) == heap)
          numbers[count++] = load<std::uint64_t>(&value[at + kHeapIdBytes]);
      }
    }
  }
  kind =
      static_cast<ValueKind>((static_cast<std::size_t>(std::bit_width(value.size())) << 4) + count);
}

FollowRule FollowPlan::rule_for(ValueKind kind) const {
  const std::span known = std::span(rules).first(rule_count);
  const auto found = std::ranges::find(known, kind, &FollowRule::kind);
  return found != known.end() ? *found : FollowRule();
}

void FollowPlan::add_to(ReadRequestBuilder& request) const {
  const std::size_t key_bytes = (request.count() + 7) / 8;
  char* at = request.extend(2 + (sizeof(std::uint64_t) * (heaps.count + rule_count)) + key_bytes);
  if (at == nullptr) return;
  at = store(at, heaps.count);
  for (const std::uint64_t id : heaps.all()) at = store(at, id);
  at = store(at, rule_count);
  for (const FollowRule rule : std::span(rules).first(rule_count)) at = store(at, rule.word());
  for (std::size_t first = 0; first < request.count(); first += 8) {
    unsigned bits = 0;
    for (std::size_t i = first; i < std::min(first + 8, request.count()); ++i)
      bits |= static_cast<unsigned>(keys[i]) << (i - first);
    at = store(at, static_cast<std::uint8_t>(bits));
  }
}

bool FollowPlan::parse(std::string_view bytes, std::size_t key_count) {
  *this = {};
  WireReader reader(bytes);
  std::uint8_t count = 0;
  if (key_count > keys.size() || !reader.get(count) || count > heaps.ids.size()) return false;
  for (; heaps.count < count; ++heaps.count) {
    if (!reader.get(heaps.ids[heaps.count])) return false;
  }
  if (!reader.get(count) || count > rules.size()) return false;
  for (std::uint64_t word = 0; rule_count < count; rules[rule_count++] = FollowRule(word)) {
    if (!reader.get(word)) return false;
  }
  std::string_view bits;
  if (!reader.get_bytes((key_count + 7) / 8, bits)) return false;
  for (std::size_t i = 0; i < key_count; ++i)
    keys[i] = (load<std::uint8_t>(&bits[i / 8]) >> (i % 8) & 1) != 0;
  return true;
}

bool FollowedObject::add_to(ReadReplyBuilder& reply) const {
  char* at = reply.extend(kHeaderBytes + value.size());
  if (at == nullptr) return false;
  at = store(store(store(at, from), number), checksum);
  store_bytes(store(at, static_cast<std::uint32_t>(value.size())), value);
  return true;
}

FollowedObjectParser::FollowedObjectParser(ReadReplyParser reply) : key_count_(reply.count()) {
  ReadItem item;
  for (std::size_t i = 0; i < key_count_; ++i) {
    if (!reply.next(item)) return;
  }
  reader_ = WireReader(reply.extension());
}

bool FollowedObjectParser::next(FollowedObject& object) {
  const bool is_sound = left_ != 0 && reader_.get(object.from) && object.from < key_count_ &&
                        reader_.get(object.number) && reader_.get(object.checksum) &&
                        reader_.get(object.value) && object.value.size() <= kMaxFollowedValueBytes;
  left_ = is_sound ? left_ - 1 : 0;
  return is_sound;
}

}  // namespace farheap::protocol
