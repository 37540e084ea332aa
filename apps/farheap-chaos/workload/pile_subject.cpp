// Pointers that are pushed on sequences, popped and freed, with no flush to order any of that.
//
// A pile has no value. All that is asked is that each pointer in it leads to a whole object, even
// one that a crash has brought back. Fields pass from a queue to a stack to a list.
#include <algorithm>
#include <mutex>
#include <string>
#include <vector>

#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/task.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kPileCount = 5;
constexpr std::uint32_t kTallestPile = 300;

class PileSubject final : public Subject {
 public:
  PileSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kPiles, kPileCount),
        heap_(heap),
        queue_(heap.root<Queue<Pointer>>("pointer queue")),
        stack_(heap.root<Vector<Pointer>>("pointer stack")),
        field_queue_(heap.root<Queue<Field>>("field queue")),
        field_stack_(heap.root<Vector<Field>>("field stack")),
        field_list_(heap.root<List<Field>>("field list")) {}

 private:
  using Pointer = Ptr<std::string>;
  using Field = UniqueField<std::string>;

  void step(Key key, Dice& dice) override {
    const std::scoped_lock lock(mutex_);
    if (dice.one_in(kTallestPile)) return read(key);
    recorder().act(Call::kOther, key, [&](Token token) {
      if (dice.one_in(20)) {
        // Saves one pile's end ahead of its objects, and of the other piles.
        with_pile(key, [](auto& pile) {
          if (!pile.empty()) evict_end(pile, /*is_front=*/false);
        });
      } else {
        change(key, token, dice.below(kTallestPile));
      }
    });
  }

  // A pile that is higher than `height` loses an element, and any other gains one.
  void change(Key key, Token token, std::uint64_t height) {
    const auto make = [&] { return heap_.make<std::string>(make_value(key_at(0), token)); };
    if (key.index == 0) {
      queue_.size() > height ? queue_.pop_front().value_or(nullptr).free()
                             : queue_.push_back(make());
    } else if (key.index == 1) {
      stack_.size() > height ? stack_.pop_back().value_or(nullptr).free()
                             : stack_.push_back(make());
    } else if (field_list_.size() > height) {
      if (Owned<Field> popped = field_list_.pop_front()) popped->reset();
    } else if (field_stack_.size() > height) {
      field_list_.push_back(field_stack_.pop_back().value_or(Field()));
    } else if (field_queue_.size() > height) {
      field_stack_.push_back(field_queue_.pop_front().value_or(Field()));
    } else {
      field_queue_.push_back(Field(UniquePtr<std::string>(make())));
    }
  }

  template <class Use>
  void with_pile(Key key, Use use) {
    if (key.index == 0) use(queue_);
    if (key.index == 1) use(stack_);
    if (key.index == 2) use(field_queue_);
    if (key.index == 3) use(field_stack_);
    if (key.index == 4) use(field_list_);
  }

  void read(Key key) override { read_long(key); }

  Seen look_up(Key key) override {
    std::vector<Pointer> pointers;
    with_pile(key, [&](const auto& pile) {
      for (const auto& element : pile) pointers.emplace_back(element.id());
    });
    prefetch(pointers);
    for (const Pointer pointer : pointers) {
      const Token token = follow(key_at(0), pointer);
      if (token == kAbsent || token == kTorn) return kTorn;
      if (token == kDangling) return kDangling;
    }
    return kAbsent;
  }

  Heap& heap_;
  Queue<Pointer> queue_;
  Vector<Pointer> stack_;
  Queue<Field> field_queue_;
  Vector<Field> field_stack_;
  List<Field> field_list_;
  Mutex mutex_;
};

}  // namespace

std::unique_ptr<Subject> open_piles(Heap& heap, Recorder& recorder) {
  return std::make_unique<PileSubject>(heap, recorder);
}

}  // namespace farheap::chaos
