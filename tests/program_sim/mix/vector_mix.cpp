#include "farheap/vector.hpp"
#include "program_sim/mix/indexed_mix.hpp"

namespace farheap::sim {
namespace {

template <class T, std::size_t kChunkBytes = kMaxChunkBytes>
class VectorMix final : public IndexedMix<Vector<T, kChunkBytes>> {
  using Base = IndexedMix<Vector<T, kChunkBytes>>;
  using Base::any_index, Base::below, Base::call, Base::kDone, Base::kOutOfRange, Base::new_tag,
      Base::sequence, Base::size_of;

 public:
  explicit VectorMix(const MixSetting& setting) : Base(setting) {
    this->add_step(4, [this] { set(any_index(), new_tag()); });
    this->add_step(4, [this] { update(any_index(), new_tag()); });
    this->add_step(2, [this] { swap_with_any(any_index()); });
    this->add_step(2, [this] { resize(below(this->longest()), new_tag()); });
    this->add_step(1, [this] { get_many({any_index()}); });
    this->add_lone_step(1, [this] { get_many({any_index(), any_index(), any_index()}); });
    if constexpr (std::is_same_v<T, Block>) {
      this->add_lone_step(2, [this] { write_run(any_index(), new_tag()); });
    }
  }

 private:
  void set(std::uint64_t index, Tag tag) {
    const auto effect = [=](State& state) {
      return index < size_of(state) ? (state[1 + index] = tag, kDone) : kOutOfRange;
    };
    call(fmt::format("set {} {}", index, tag), effect,
         [&] { return sequence()[index] = value_of<T>(tag), kDone; });
  }
  void update(std::uint64_t index, Tag tag) {
    const auto effect = [=](State& state) {
      return index < size_of(state) ? std::exchange(state[1 + index], tag) : kOutOfRange;
    };
    call(fmt::format("update {} {}", index, tag), effect, [&] {
      Tag old = kAbsent;
      const auto change = [&](T& value) {
        this->linger();
        old = tag_in(std::exchange(value, value_of<T>(tag)));
      };
      this->one_in(4)
          ? sequence().update_many({&index, 1}, [&](std::size_t, T& value) { change(value); })
          : sequence()[index].update(change);
      return old;
    });
  }
  void get_many(const std::vector<std::uint64_t>& indices) {
    const auto effect = [=](State& state) {
      if (std::ranges::max(indices) >= size_of(state)) return kOutOfRange;
      Answer digest = 0;
      for (const std::uint64_t index : indices) digest = (digest * 31) + state[1 + index];
      return digest;
    };
    call("get_many", effect, [&] {
      Answer digest = 0;
      for (const T& value : sequence().get_many(indices)) digest = (digest * 31) + tag_in(value);
      return digest;
    });
  }
  void swap_with_any(std::uint64_t a) {
    const std::uint64_t b = any_index();
    const auto effect = [=](State& state) {
      if (std::max(a, b) >= size_of(state)) return kOutOfRange;
      std::swap(state[1 + a], state[1 + b]);
      return kDone;
    };
    call(fmt::format("swap {} {}", a, b), effect,
         [&] { return swap(sequence()[a], sequence()[b]), kDone; });
  }
  void resize(std::uint64_t size, Tag tag) {
    call(fmt::format("resize {} {}", size, tag), Base::resizes(size, tag),
         [&] { return sequence().resize(size, value_of<T>(tag)), kDone; });
  }
  void write_run(std::uint64_t first, Tag tag) {
    const std::uint64_t count = 1 + below(40);
    const auto effect = [=](State& state) {
      if (first + count > size_of(state)) return kOutOfRange;
      std::ranges::fill(std::span(state).subspan(1 + first, count), tag);
      return kDone;
    };
    const std::vector<T> values(count, value_of<T>(tag));
    call(fmt::format("write {} from {}: {}", count, first, tag), effect,
         [&] { return sequence().write(first, values), kDone; });
  }
};

const ListedMix<VectorMix<std::string>> kVectorOfText("vector-of-text");
const ListedMix<VectorMix<Block>> kVectorOfBlocks("vector-of-blocks");
const ListedMix<VectorMix<Block, 2 * sizeof(Block)>> kVectorOfSmallChunks("vector-of-small-chunks");

}  // namespace
}  // namespace farheap::sim
