#include "runtime/catalog/pointer_ids.hpp"

#include <cstddef>
#include <iterator>

#include "farheap/codec.hpp"

namespace farheap::runtime {
namespace {

// The first entry's number is zero, and is left out.
constexpr std::size_t kUnstoredBytes = offsetof(PointerIds::Entry, heap);

}  // namespace

PointerIds PointerIds::decode(std::string_view record) {
  constexpr std::size_t kFirstBytes = sizeof(Entry) - kUnstoredBytes;
  PointerIds ids(Stored<std::uint64_t>::load(record.substr(0, kFirstBytes)));
  for (std::size_t at = kFirstBytes; at < record.size(); at += sizeof(Entry)) {
    ids.append(Stored<Entry>::load(record.substr(at, sizeof(Entry))));
  }
  return ids;
}

std::string PointerIds::encode() const {
  const auto bytes = std::as_bytes(entries()).subspan(kUnstoredBytes);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

ObjectId PointerIds::name(std::uint64_t number) const {
  const auto next = std::ranges::upper_bound(entries_, number, {}, &Entry::first_number);
  return {std::prev(next)->heap, number};
}

std::uint64_t PointerIds::last_number_of(std::uint64_t heap) const {
  const auto next = std::next(std::ranges::find(entries_, heap, &Entry::heap));
  return next == entries_.end() ? UINT64_MAX : next->first_number - 1;
}

}  // namespace farheap::runtime
