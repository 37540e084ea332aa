#include "farheap/queue.hpp"
#include "program_sim/mix/indexed_mix.hpp"

namespace farheap::sim {
namespace {

template <class T>
class QueueMix final : public IndexedMix<Queue<T>> {
  using Base = IndexedMix<Queue<T>>;

 public:
  explicit QueueMix(const MixSetting& setting) : Base(setting) {
    this->add_step(5, [this] { revise(this->any_index()); });
  }

 private:
  // Only a sort or a rearrangement moves elements here, and a crash must not leave one half done.
  bool may_survive(const State& seen) override {
    std::set<Tag> identities;
    for (const Tag tag : seen | std::views::drop(1)) identities.insert(identity_of(tag));
    return identities.size() == Base::size_of(seen) && Base::may_survive(seen);
  }

  // The front moves, so the index is only a guess at where the element is.
  void revise(std::uint64_t index) {
    const State state = this->likely_state();
    if (index >= Base::size_of(state)) return;
    const Tag identity = identity_of(state[1 + index]);
    this->call(fmt::format("revise {} at {}", identity, index), Base::revises(identity), [&] {
      Answer old = Base::kNotMade;
      try {
        this->sequence()[index].update([&](T& value) {
          this->linger();
          if (identity_of(tag_in(value)) != identity) return;
          old = tag_in(value);
          value = value_of<T>(revised(old));
        });
      } catch (const std::out_of_range&) {
        return Base::kNotMade;
      }
      return old;
    });
  }
};

const ListedMix<QueueMix<std::string>> kQueueOfText("queue-of-text");
const ListedMix<QueueMix<Block>> kQueueOfBlocks("queue-of-blocks");

}  // namespace
}  // namespace farheap::sim
