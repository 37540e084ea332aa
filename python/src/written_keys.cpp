#include "written_keys.hpp"

#include <functional>
#include <utility>
#include <vector>

namespace farheap::python {
namespace {

std::vector<WrittenKeys*>& open_loops() {
  static auto* const loops = new std::vector<WrittenKeys*>;
  return *loops;
}

}  // namespace

WrittenKeys::WrittenKeys(RootName root) : root_(std::move(root)) { open_loops().push_back(this); }

WrittenKeys::~WrittenKeys() { std::erase(open_loops(), this); }

void WrittenKeys::note(const RootName& root, std::string_view key) {
  for (WrittenKeys* loop : open_loops()) {
    if (loop->root_ != root) continue;
    loop->has_any_ = true;
    loop->bits_.set(bit_of(key));
  }
}

void WrittenKeys::note_all(const RootName& root) {
  for (WrittenKeys* loop : open_loops()) {
    if (loop->root_ != root) continue;
    loop->has_any_ = true;
    loop->bits_.set();
  }
}

void WrittenKeys::clear() {
  if (std::exchange(has_any_, false)) bits_.reset();
}

std::size_t WrittenKeys::bit_of(std::string_view key) {
  return std::hash<std::string_view>()(key) % kBits;
}

}  // namespace farheap::python
