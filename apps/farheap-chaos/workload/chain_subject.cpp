// Queues and lists, each holding a chain in which every element names the one before it. A write
// pops the front of a full chain and pushes a new back, and the value is that back. So a sequence
// that has lost, repeated or reordered an element is torn, and one that has gone back is stale.
// Pops are recorded too, for `check_fronts`.
#include <algorithm>
#include <mutex>
#include <vector>
#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

struct Link {
  Cell cell;
  Token previous = kAbsent;
};

template <class Sequence>
class ChainSubject final : public Subject {
 public:
  ChainSubject(Heap& heap, Recorder& recorder, Container container, std::uint32_t chains,
               std::size_t length)
      : Subject(recorder, container, chains), length_(length), locks_(chains) {
    for (std::uint32_t i = 0; i < chains; ++i) {
      chains_.push_back(heap.root<Sequence>(std::string(name_of(container)) + std::to_string(i)));
    }
  }

 private:
  void step(Key key, Dice& dice) override {
    const std::scoped_lock lock(locks_[key.index]);
    Sequence& chain = chains_[key.index];
    if (dice.one_in(length_)) {
      read(key);
    } else if (dice.one_in(20)) {
      // Saves one part of the sequence ahead of the others.
      recorder().act(Call::kOther, key, [&](Token) {
        if (!chain.empty()) evict_end(chain, dice.one_in(2));
      });
    } else {
      recorder().call(Call::kUpdate, key,
                      [&](Token token) { return Seen(extend(chain, key, token)); });
    }
  }

  // The push comes last, so that a call that throws has not changed the back.
  Token extend(Sequence& chain, Key key, Token token) {
    const Token back = chain.empty() ? kAbsent : std::as_const(chain).back().load().cell.token(key);
    while (chain.size() >= length_ && pop(chain, key)) {
    }
    chain.push_back(Link{Cell::make(key, token), back});
    return back;
  }

  bool pop(Sequence& chain, Key key) {
    note_front(chain, key);
    return recorder().call(Call::kPop, key, [&](Token) {
      const std::optional<Link> link = chain.pop_front();
      return Seen(link ? link->cell.token(key) : kTorn);
    }) == Outcome::kOk;
  }

  void note_front(const Sequence& chain, Key key) {
    recorder().call(Call::kFront, key, [&](Token) {
      return chain.empty() ? Seen() : Seen(chain.front().load().previous);
    });
  }

  Seen look_up(Key key) override {
    const Sequence& chain = chains_[key.index];
    note_front(chain, key);
    std::vector<Token> tokens;
    for (const Link& link : chain) {
      if (!tokens.empty() && link.previous != tokens.back()) return kTorn;
      tokens.push_back(link.cell.token(key));
      if (tokens.back() == kAbsent || tokens.back() == kTorn) return kTorn;
    }
    std::vector<Token> backwards;
    for (const Link& link : chain | std::views::reverse) backwards.push_back(link.cell.token(key));
    if (chain.size() != tokens.size() ||
        !std::ranges::equal(tokens, backwards | std::views::reverse))
      return kTorn;
    return tokens.empty() ? kAbsent : tokens.back();
  }

  std::size_t length_;
  std::vector<Sequence> chains_;
  std::vector<Mutex> locks_;
};

}  // namespace

std::unique_ptr<Subject> open_queues(Heap& heap, Recorder& recorder) {
  // Long enough to span chunks.
  return std::make_unique<ChainSubject<Queue<Link>>>(heap, recorder, Container::kQueues, 8, 400);
}

std::unique_ptr<Subject> open_lists(Heap& heap, Recorder& recorder) {
  return std::make_unique<ChainSubject<List<Link>>>(heap, recorder, Container::kLists, 16, 12);
}

}  // namespace farheap::chaos
