// Sequences whose elements never change, and whose order is their value: it spells a token.
//
// `sort` and `rearrange` write a new order. A sequence that has lost or doubled an element is torn.
// One whose order spells nothing counts as absent, which only a sort that was cut short may cause.
#include <algorithm>
#include <array>
#include <mutex>
#include <string>
#include <vector>

#include "farheap/queue.hpp"
#include "farheap/task.hpp"
#include "farheap/vector.hpp"
#include "workload/confirmed_root.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kOrderKeys = 3;
constexpr std::uint64_t kSpeltBits = 40;

/// The elements are turned by an even distance, and then each pair is swapped or not, for one bit.
struct Spelling {
  std::uint64_t element_at(std::uint64_t position) const {
    return ((position + turn()) % size) ^ bit(position);
  }
  std::uint64_t position_of(std::uint64_t element) const {
    const std::uint64_t position = (element + size - turn()) % size;
    return position ^ bit(position);
  }
  std::uint64_t turn() const { return token * 7919 % (size / 2) * 2; }
  std::uint64_t bit(std::uint64_t position) const {
    return token >> (position / 2 % kSpeltBits) & 1;
  }

  Token token;
  std::uint64_t size;
};

Token spelt_by(const std::vector<std::uint64_t>& elements) {
  Spelling spelling{kAbsent, elements.size()};
  for (std::uint64_t bit = 0; bit < kSpeltBits; ++bit)
    spelling.token |= (elements[2 * bit] & 1) << bit;
  for (std::uint64_t position = 0; position < elements.size(); ++position) {
    if (elements[position] != spelling.element_at(position)) return kAbsent;
  }
  return spelling.token;
}

class OrderSubject final : public Subject {
 public:
  OrderSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kOrders, kOrderKeys),
        cells_(confirmed_root<Vector<Cell>>(heap, "sorted cells")),
        strings_(heap.root<Vector<std::string>>("sorted strings")),
        queue_(confirmed_root<Queue<Cell>>(heap, "sorted queue")) {
    bool grew = false;
    for (std::uint32_t index = 0; index < kOrderKeys; ++index) {
      with_sequence(key_at(index), [&]<class Sequence>(Sequence& sequence, std::uint64_t size) {
        for (; sequence.size() < size; grew = true)
          sequence.push_back(make<typename Sequence::value_type>(sequence.size()));
      });
    }
    if (grew) heap.flush();
  }

 private:
  struct Abandoned {};

  // The cells are more than a sort holds in memory at once.
  template <class Use>
  void with_sequence(Key key, Use use) {
    if (key.index == 0) use(cells_, 12'000);
    if (key.index == 1) use(strings_, 300);
    if (key.index == 2) use(queue_, 1000);
  }

  template <class Element>
  Element make(std::uint64_t number) const {
    if constexpr (std::is_same_v<Element, Cell>) {
      return Cell::make(key_at(0), number + 1);
    } else {
      return make_value(key_at(0), number + 1);
    }
  }
  std::uint64_t number_of(const Cell& cell) const { return cell.token(key_at(0)) - 1; }
  std::uint64_t number_of(const std::string& text) const { return token_of(key_at(0), text) - 1; }

  void step(Key key, Dice& dice) override {
    if (!dice.one_in(30)) return;
    // The other threads go on with other work.
    const std::unique_lock lock(locks_.at(key.index), std::try_to_lock);
    if (!lock) return;
    if (dice.one_in(3)) return read(key);
    with_sequence(key, [&](auto& sequence, std::uint64_t size) {
      if (dice.one_in(2)) {
        recorder().act(Call::kSort, key,
                       [&](Token token) { sort(sequence, Spelling{token, size}); });
      } else {
        const std::uint64_t stop = dice.one_in(4) ? dice.below(size) : size;
        recorder().call(Call::kRearrange, key,
                        [&](Token token) { return rearrange(sequence, {token, size}, stop); });
      }
    });
  }

  static void sort(auto& sequence, Spelling spelling) {
    sequence.sort([&](const auto& a, const auto& b) {
      return spelling.position_of(claimed_token(a) - 1) <
             spelling.position_of(claimed_token(b) - 1);
    });
  }

  // It throws when it gets to `stop`, and that must undo it.
  template <class Sequence>
  Seen rearrange(Sequence& sequence, Spelling spelling, std::uint64_t stop) const {
    try {
      sequence.rearrange([&] {
        for (std::uint64_t position = 0; position < spelling.size; ++position) {
          if (position == stop) throw Abandoned();
          sequence[position] = make<typename Sequence::value_type>(spelling.element_at(position));
          if (position == spelling.size / 2) sequence.evict(0);
        }
      });
      return kAbsent;
    } catch (const Abandoned&) {
      return std::nullopt;
    }
  }

  void read(Key key) override { read_long(key); }

  Seen look_up(Key key) override {
    std::vector<std::uint64_t> elements;
    std::vector<bool> found;
    with_sequence(key, [&](const auto& sequence, std::uint64_t size) {
      found.resize(size);
      for (const auto& element : sequence) elements.push_back(number_of(element));
    });
    for (const std::uint64_t element : elements) {
      if (element >= found.size() || found[element]) return kTorn;
      found[element] = true;
    }
    return elements.size() == found.size() ? spelt_by(elements) : kTorn;
  }

  Vector<Cell> cells_;
  Vector<std::string> strings_;
  Queue<Cell> queue_;
  std::array<Mutex, kOrderKeys> locks_;
};

}  // namespace

std::unique_ptr<Subject> open_orders(Heap& heap, Recorder& recorder) {
  return std::make_unique<OrderSubject>(heap, recorder);
}

}  // namespace farheap::chaos
