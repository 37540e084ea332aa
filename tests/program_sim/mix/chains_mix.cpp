// Objects that each point to the next, so that a server sends some unasked while others change
// them.
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {

struct ChainNode {
  Ptr<ChainNode> next;
  Tag tag = kAbsent;
};

namespace {

class ChainsMix final : public KeyedMix {
 public:
  explicit ChainsMix(const MixSetting& setting) : KeyedMix(setting, 6) {
    for (Key key = 0; key < keys(); ++key)
      nodes_.push_back(heap().root<ChainNode>(fmt::format("{} {}", setting.name, key)));
    add_step(4, [this] { walk(any_key()); });
    add_step(2, [this] { write(below(keys())); });
    add_step(8, [this] {
      const Key key = below(keys());
      write(key);
      evict(key);
    });
    add_step(8, [this] {
      for (Key key = 0; key < keys(); ++key) evict(key);
      walk(0);
    });
  }

 private:
  State read_all() override {
    State seen;
    for (const Ptr<ChainNode> node : nodes_) seen.push_back(node.load().tag);
    return seen;
  }

  void walk(Key first) {
    for (Key key = first; key < keys(); ++key)
      call(fmt::format("read {}", key), reads(key), [&] { return nodes_[key].load().tag; });
  }
  void write(Key key) {
    const ChainNode node{key + 1 < keys() ? nodes_[key + 1] : nullptr, new_tag()};
    call(fmt::format("write {} at {}", node.tag, key), writes(key, node.tag), [&] {
      nodes_[key].store(node);
      return kDone;
    });
  }
  void evict(Key key) {
    attempt("evict", [&] { nodes_[key].evict(); });
  }

  std::vector<Ptr<ChainNode>> nodes_;
};

const ListedMix<ChainsMix> kChains("chains");

}  // namespace
}  // namespace farheap::sim
