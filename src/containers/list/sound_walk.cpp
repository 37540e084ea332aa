#include "containers/list/sound_walk.hpp"

#include <algorithm>
#include <utility>

namespace farheap::containers::list {
namespace {

class SoundWalk {
 public:
  explicit SoundWalk(NodeReader reader) : reader_(reader) {}

  WalkEnd run(FunctionRef<void(Id, std::string_view)> visit) {
    const std::optional<Links> end = sound_links(kEnd);
    if (!end) return WalkEnd::kMetLoss;
    WalkEnd result = WalkEnd::kWhole;
    for (Id id = end->next; id != kEnd;) {
      const bool is_new = !is_behind(id);
      if (is_pushed(id)) {
        last_pushed_ = std::max(last_pushed_, id);
      } else {
        passed_.add(id);
      }
      const std::optional<std::string> node = reader_.read(id);
      if (node && !node->empty()) {
        const Id found = std::exchange(id, links_of(*node).next);
        if (is_new) visit(found, *node);
        continue;
      }
      // Beyond a loss, the walk may be among nodes that a crash was erasing.
      if (node && result == WalkEnd::kWhole) return WalkEnd::kMetErased;
      result = WalkEnd::kMetLoss;
      id = first_linked_to(next_pushed());
    }
    return result;
  }

 private:
  bool is_behind(Id id) const { return is_pushed(id) ? id <= last_pushed_ : passed_.contains(id); }

  std::optional<Links> sound_links(Id id) const {
    const std::optional<std::string> node = reader_.read(id);
    if (!node || node->empty()) return std::nullopt;
    return links_of(*node);
  }

  // The end, if there is none.
  Id next_pushed() const {
    const std::optional<std::string> end = reader_.read(kEnd);
    if (!end) return kEnd;
    const Id last = final_pushed(links_of(*end).previous);
    std::optional<PushedIds> ids = reader_.pushed_ids(*end);
    if (!ids) {
      if (last_pushed_ == kEnd || last == kEnd) return kEnd;
      ids = {.used = {last_pushed_, last + 1}, .doubtful = {last_pushed_, last + 1}};
    }
    ids->learn_of_element(last_pushed_);
    ids->learn_of_element(last);
    const Id stop = last == kEnd ? ids->used.end : last + 1;
    for (Id id = std::max(last_pushed_ + 1, ids->used.begin); id < stop; ++id) {
      if (ids->doubtful.contains(id)) {
        id = ids->doubtful.end - 1;
      } else if (is_sound_element(id)) {
        return id;
      }
    }
    return kEnd;
  }
  // The last pushed node up to this one, or the end if a loss hides it.
  Id final_pushed(Id id) const {
    while (id >= kFirstMiddleId) id = sound_links(id).value_or(Links{}).previous;
    return id;
  }

  bool is_sound_element(Id id) const {
    for (std::optional<Links> links = sound_links(id); links;) {
      if (!is_skipped(id, links->previous, Side::kNext) &&
          !is_skipped(id, links->next, Side::kPrevious)) {
        return true;
      }
      // Another thread may have changed its neighbours.
      const Links before = *links;
      links = sound_links(id);
      if (links && links->next == before.next && links->previous == before.previous) break;
    }
    return false;
  }
  // Whether the links from a neighbour go past a pushed node. After a crash, they may lead to it
  // only by way of others.
  bool is_skipped(Id pushed, Id neighbour, Side towards) const {
    for (Id id = neighbour; id != pushed;) {
      const std::optional<std::string> node = reader_.read(id);
      if (!node) return false;
      if (node->empty()) return true;
      id = links_of(*node).on(towards);
      if (id == kEnd) return true;
      if (is_pushed(id) && (towards == Side::kNext ? id > pushed : id < pushed)) return true;
    }
    return false;
  }

  // Goes back from a node for as long as there are sound ones that the walk has not passed.
  Id first_linked_to(Id id) const {
    for (std::optional<Links> links = sound_links(id); links;) {
      const Id before = links->previous;
      if (before == kEnd || is_behind(before)) break;
      links = sound_links(before);
      if (links) id = before;
    }
    return id;
  }

  const NodeReader reader_;
  Id last_pushed_ = kEnd;
  IdSet passed_;
};

}  // namespace

WalkEnd walk_sound_nodes(NodeReader reader, FunctionRef<void(Id, std::string_view)> visit) {
  return SoundWalk(reader).run(visit);
}

}  // namespace farheap::containers::list
