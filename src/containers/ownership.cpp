// Shared counts that a crash can only leave too high.
//
// A count is a far object beside the one that it counts, and is absent while there is one owner.
// Each change to it is bracketed by a mark: saved before any later write, and erased only after
// every earlier one. So a restart that finds no mark has a count that covers every saved owner. One
// that finds the mark cannot know the count, and never frees the object by itself.
#include "farheap/detail/ownership.hpp"

#include <array>
#include <string>

#include "containers/bytes_of.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;

constexpr std::uint64_t kUnknown = UINT64_MAX;

std::string count_key(ObjectId id) { return std::string(id.key()) + 'c'; }
std::string mark_key(ObjectId id) { return std::string(id.key()) + 'm'; }

void change_count(ObjectId id, FunctionRef<void()> change) {
  const ObjectSpace space = objects_of(id.heap);
  space.put_first(mark_key(id), {});
  try {
    change();
  } catch (...) {
    space.erase_last(mark_key(id));
    throw;
  }
  space.erase_last(mark_key(id));
}

// Holds an object's count exclusively.
class Count {
 public:
  explicit Count(ObjectId id) : id_(id) {
    const ObjectSpace space = objects_of(id.heap);
    space.prefetch(std::array<std::string_view, 2>{count_key(id), mark_key(id)});
    pin_ = space.write(count_key(id));
    if (space.read(mark_key(id))) {
      owners_ = kUnknown;
    } else if (pin_.exists()) {
      owners_ = Stored<std::uint64_t>::load(pin_.view());
    }
  }

  std::uint64_t owners() const { return owners_; }
  void set(std::uint64_t owners) {
    if (owners_ == kUnknown) return;
    change_count(id_, [&] { owners == 1 ? pin_.erase() : pin_.assign(bytes_of(owners)); });
  }

 private:
  ObjectId id_;
  WritePin pin_;
  std::uint64_t owners_ = 1;
};

bool was_last_owner(ObjectId id) {
  Count count(id);
  if (count.owners() == 1) return true;
  count.set(count.owners() - 1);
  return false;
}

}  // namespace

// A list of work and not recursion, so that a long chain of owners cannot overflow the stack.
void give_up(Claim claim) {
  std::vector<Claim> waiting;
  while (true) {
    if (claim.id.number != 0 && (!claim.shared || was_last_owner(claim.id))) {
      if (claim.add_held != nullptr) claim.add_held(claim.id, waiting);
      objects_of(claim.id.heap).erase_last(claim.id.key());
    }
    if (waiting.empty()) return;
    claim = waiting.back();
    waiting.pop_back();
  }
}

void give_up_quietly(Claim claim) noexcept {
  try {
    give_up(claim);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // A leak is the safe way to fail, and `Heap::for_each_object` can find it.
  }
}

void add_owner(ObjectId id) {
  Count count(id);
  count.set(count.owners() + 1);
}

void add_second_owner(ObjectId id) {
  change_count(id, [&] { objects_of(id.heap).put(count_key(id), bytes_of(std::uint64_t{2})); });
}

std::uint64_t count_owners(ObjectId id) { return Count(id).owners(); }

}  // namespace farheap::detail
