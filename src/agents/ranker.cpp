// Top-k. Once k rows are known, a block is first tested on its leading sort key alone, so the other
// columns are decoded only for the few rows that might still qualify.
#include <algorithm>
#include <utility>

#include "agents/reducer.hpp"
#include "agents/row_order.hpp"
#include "agents/wide_vectors.hpp"

namespace farheap::agents {
namespace {

class Ranker final : public Reducer {
 public:
  Ranker(const TopK& top, const Types& outputs)
      : k_(top.k),
        order_(top.order),
        best_(empty_columns(outputs)),
        worst_prefix_(top.worst_prefix) {}

  void add(Evaluator& block) override {
    order_.prefixes(block.output(order_.first_column()), prefixes_);
    const auto count_contenders = [prefixes = std::span(prefixes_), worst = worst_prefix_] {
      std::size_t count = 0;
      for (const std::uint64_t prefix : prefixes) count += prefix <= worst ? 1 : 0;
      return count;
    };
    const std::size_t contenders = with_wide_vectors(count_contenders);
    if (contenders == 0) return;
    if (contenders > k_) {
      // This block alone has k rows that beat any with a larger prefix.
      std::vector<std::uint64_t> ranked = prefixes_;
      const auto last = ranked.begin() + static_cast<std::ptrdiff_t>(k_ - 1);
      std::ranges::nth_element(ranked, last);
      worst_prefix_ = *last;
    }
    contenders_.clear();
    for (std::uint32_t row = 0; const std::uint64_t prefix : prefixes_) {
      if (prefix <= worst_prefix_) contenders_.push_back(row);
      ++row;
    }
    if (worst_text_) drop_beaten_texts(block.output(order_.first_column()));
    if (block.narrow(contenders_)) merge(block.outputs());
  }

  void merge(Rows state) override {
    append_all(best_, state);
    if (row_count(best_) / 2 >= k_) trim();
  }

  std::size_t memory_bytes() const override { return decoded_bytes(best_); }

  std::size_t rows() const override { return row_count(best_); }

  void tighten(Plan& plan) const override {
    std::get<TopK>(plan.reduction).worst_prefix = worst_prefix_;
  }

  Columns take() override {
    trim();
    Types types;
    for (const Column& column : best_) types.push_back(column.type);
    return std::exchange(best_, empty_columns(types));
  }

 private:
  void trim() {
    best_ = order_.sorted(borrow(best_), k_);
    if (row_count(best_) < k_) return;
    order_.prefixes(best_[order_.first_column()], prefixes_);
    worst_prefix_ = std::min(worst_prefix_, prefixes_.back());
    const Column& key = best_[order_.first_column()];
    if (key.type == ColumnType::kString && !key.is_null(k_ - 1) &&
        key.text(k_ - 1).size() <= kMaxConstantBytes) {
      worst_text_ = key.text(k_ - 1);
    }
  }

  /// Strings with a common start, such as URLs, all have the same prefix.
  void drop_beaten_texts(const Column& key) {
    const bool descending = order_.keys().front().descending;
    std::erase_if(
        contenders_, [&, worst = std::string_view(worst_text_.value())](std::uint32_t row) {
          return key.is_null(row) || (descending ? key.text(row) < worst : key.text(row) > worst);
        });
  }

  std::uint64_t k_;
  RowOrder order_;
  Columns best_;
  std::uint64_t worst_prefix_;
  std::optional<std::string> worst_text_;
  std::vector<std::uint64_t> prefixes_;
  std::vector<std::uint32_t> contenders_;
};

}  // namespace

std::unique_ptr<Reducer> make_ranker(const TopK& top, const Types& outputs) {
  return std::make_unique<Ranker>(top, outputs);
}

}  // namespace farheap::agents
