// Short chains of far objects, one for each key, which are read from their heads. Servers follow
// their pointers, and so send objects unasked while other threads change and evict them.
#include <optional>
#include <utility>

#include "farheap/hash_map.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {

struct LinkedNode {
  Ptr<LinkedNode> next;
  Cell cell;
};

namespace {

constexpr std::uint32_t kLinkedKeys = 2000;
constexpr std::uint32_t kNodesInChain = 4;

class LinkedSubject final : public Subject {
 public:
  LinkedSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kLinked, kLinkedKeys),
        heap_(heap),
        heads_(heap.root<HashMap<std::uint32_t, Pointer>>("linked")) {}

 private:
  using Pointer = Ptr<LinkedNode>;

  static std::uint32_t chain_of(Key key) { return key.index / kNodesInChain; }

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 60) {
      if (roll < 40) recorder().act(Call::kOther, key, [&](Token) { evict_chain(key); });
      for (std::uint32_t depth = 0; depth < kNodesInChain; ++depth)
        read(key_at((chain_of(key) * kNodesInChain) + depth));
      return;
    }
    recorder().call(Call::kUpdate, key, [&](Token token) { return Seen(update(key, token)); });
    if (roll < 85) recorder().act(Call::kSave, key, [&](Token) { evict_chain(key); });
  }

  Seen look_up(Key key) override {
    const Pointer node = node_of(key);
    return node ? node.load().cell.token(key) : kAbsent;
  }

  Pointer head_of(Key key) const { return heads_.get(chain_of(key)).value_or(nullptr); }
  Pointer node_of(Key key) const {
    Pointer node = head_of(key);
    for (std::uint32_t depth = 0; node && depth < key.index % kNodesInChain; ++depth)
      node = node.load().next;
    return node;
  }

  Token update(Key key, Token token) {
    if (!head_of(key)) make_chain(key);
    return node_of(key).update([&](LinkedNode& node) {
      return std::exchange(node.cell, Cell::make(key, token)).token(key);
    });
  }

  // One that loses a race is left for the collector.
  void make_chain(Key key) {
    Pointer head;
    for (std::uint32_t depth = 0; depth < kNodesInChain; ++depth)
      head = heap_.make_near<LinkedNode>(head.id(), LinkedNode{head, {}});
    heads_.insert(chain_of(key), head);
  }

  void evict_chain(Key key) {
    for (Pointer node = head_of(key); node;) std::exchange(node, node.load().next).evict();
    heads_.ref(chain_of(key)).evict();
  }

  Heap& heap_;
  HashMap<std::uint32_t, Pointer> heads_;
};

}  // namespace

std::unique_ptr<Subject> open_linked(Heap& heap, Recorder& recorder) {
  return std::make_unique<LinkedSubject>(heap, recorder);
}

}  // namespace farheap::chaos
