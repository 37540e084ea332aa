// Group-by: a key table, and an accumulator for each fold.
#include <utility>

#include "agents/accumulator.hpp"
#include "agents/key_table.hpp"
#include "agents/reducer.hpp"

namespace farheap::agents {
namespace {

class Grouper final : public Reducer {
 public:
  Grouper(const GroupBy& group_by, const Types& outputs)
      : key_types_(outputs.begin(), outputs.end() - std::ssize(group_by.folds)),
        table_(key_types_) {
    for (std::size_t output = key_types_.size(); const Fold fold : group_by.folds) {
      accumulators_.emplace_back(fold, outputs[output++]);
    }
  }

  void add(Evaluator& block) override { fold(block.outputs(), &Accumulator::add); }
  void merge(Rows state) override { fold(state, &Accumulator::merge); }

  std::size_t memory_bytes() const override {
    std::size_t bytes = table_.memory_bytes();
    for (const Accumulator& accumulator : accumulators_) bytes += accumulator.memory_bytes();
    return bytes;
  }

  std::size_t rows() const override { return key_types_.empty() ? 1 : table_.size(); }

  Columns take() override {
    const std::size_t count = rows();
    Columns state = table_.take_keys();
    for (Accumulator& accumulator : accumulators_) {
      accumulator.resize(count);
      state.push_back(accumulator.take());
    }
    return state;
  }

 private:
  void fold(Rows rows, void (Accumulator::*take_in)(const Column&, Indices)) {
    if (row_count(rows) == 0) return;
    if (!key_types_.empty()) table_.insert(rows.first(key_types_.size()), ids_);
    for (std::size_t column = key_types_.size(); Accumulator & accumulator : accumulators_) {
      accumulator.resize(this->rows());
      (accumulator.*take_in)(*rows[column++], ids_);
    }
  }

  Types key_types_;
  KeyTable table_;
  std::vector<Accumulator> accumulators_;
  std::vector<std::uint32_t> ids_;
};

}  // namespace

std::unique_ptr<Reducer> make_grouper(const GroupBy& group_by, const Types& outputs) {
  return std::make_unique<Grouper>(group_by, outputs);
}

}  // namespace farheap::agents
