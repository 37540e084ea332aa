#include "runtime/meters/budget_models.hpp"

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/units.hpp"

namespace farheap::runtime {
namespace {

// At most a 292nd of the budget, from 28 to 448 KiB.
constexpr std::size_t kBudgetBytesPerRecord = 8 * kKiB;
constexpr std::size_t kFewestRecords = 1024;
constexpr std::size_t kMostRecords = 16384;
constexpr std::size_t kWays = 16;
constexpr unsigned kLeastRarity = 6;
constexpr unsigned kMostRarity = 23;

// A word has four bits for each model: the stage, and below it the uses.
constexpr unsigned kMostUses = 3;
constexpr unsigned kStateBits = 4;
constexpr std::uint64_t kAllStates = (1U << (kStateBits * BudgetModels::kModels)) - 1;
constexpr std::uint64_t kInEachState = kAllStates / 0xF;
constexpr std::uint64_t kResidentInAll = 0b1000 * kInEachState;
constexpr std::uint64_t kPopularInAll = kResidentInAll | (kMostUses * kInEachState);

constexpr std::size_t kUnitBytes = 16;
// What is left of a budget beside buffers, reserves and free room.
constexpr double kShareForObjects = 0.9;
constexpr double kFixedBytes = 1.5 * kMiB;
// Later accesses do the rest, so that none takes long.
constexpr int kMostEvictionSteps = 64;

// The index takes about one more.
std::uint32_t units_of(std::size_t entry_bytes) {
  return static_cast<std::uint32_t>(entry_bytes / kUnitBytes) + 1;
}

// The index does not keep the lowest bit.
unsigned rarity_of(std::uint64_t hash) {
  return std::min(static_cast<unsigned>(std::countr_zero(hash >> 1)), kMostRarity);
}

}  // namespace

BudgetModels::BudgetModels(Budget& budget, std::size_t most_budget_bytes)
    : budget_(budget),
      words_(std::bit_floor(
          std::clamp(most_budget_bytes / kBudgetBytesPerRecord, kFewestRecords, kMostRecords))),
      records_(words_.size()) {
  set_rarity(kLeastRarity);
  budget_.charge(static_cast<std::int64_t>(bytes()));
}

void BudgetModels::play(std::uint64_t hash, std::size_t entry_bytes, Touch touch,
                        Misses& misses) noexcept {
  const bool is_access = touch != Touch::kResize && touch != Touch::kErase;
  Place place = find(hash);
  const std::uint64_t unmoved = touch == Touch::kUseOnce ? kResidentInAll : kPopularInAll;
  if (place == kNowhere ? !is_access : is_access && (~word(place) & unmoved) == 0) return;
  const std::unique_lock lock(lock_, std::try_to_lock);
  if (!lock || !is_sampled(hash)) return;
  place = find(hash);
  if (place == kNowhere && !is_access) return;
  if (touch == Touch::kErase) return forget(place);
  if (place == kNowhere) place = add(hash);
  resize(place, units_of(entry_bytes));
  if (!is_access) return;
  for (std::size_t model = 0; model < kModels; ++model) {
    if (!access(place, model, touch != Touch::kUseOnce) && touch != Touch::kStore)
      add_unshared(misses[model], std::uint64_t{1} << rarity_);
    evict(model);
  }
  revise_sample();
}

std::size_t BudgetModels::first_way(std::uint64_t hash) const {
  return ((hash >> (kMostRarity + 1)) * kWays) & (words_.size() - 1);
}

BudgetModels::Place BudgetModels::find(std::uint64_t hash) const {
  for (std::size_t first = first_way(hash), place = first; place < first + kWays; ++place) {
    if ((word(place) ^ hash) <= kAllStates) return static_cast<Place>(place);
  }
  return kNowhere;
}

// It takes the place of the record that the fewest models hold, or else remember.
BudgetModels::Place BudgetModels::add(std::uint64_t hash) {
  const auto worth = [this](std::size_t place) {
    const std::uint64_t states = word(place) & kAllStates;
    return (states & kResidentInAll) << 32 | states;
  };
  const std::size_t first = first_way(hash);
  auto place = static_cast<Place>(first + (++added_since_revision_ % kWays));
  for (std::size_t other = first; other < first + kWays; ++other) {
    if (worth(other) < worth(place)) place = static_cast<Place>(other);
  }
  forget(place);
  words_[place].store(hash & ~kAllStates, std::memory_order_relaxed);
  records_[place].rarity = rarity_of(hash);
  return place;
}

void BudgetModels::forget(Place place) {
  if ((word(place) & kAllStates) == 0) return;
  for (std::size_t model = 0; model < kModels; ++model) move(place, model, kUnknown);
}

void BudgetModels::resize(Place place, std::uint32_t units) {
  Record& record = records_[place];
  if (record.units == units) return;
  for (std::size_t model = 0; model < kModels; ++model) {
    if (const Stage stage = stage_of(place, model); stage != kUnknown)
      queues_[model][stage].units += std::uint64_t{units} - record.units;
  }
  record.units = units;
}

BudgetModels::Stage BudgetModels::stage_of(Place place, std::size_t model) const {
  return static_cast<Stage>((word(place) >> (model * kStateBits + 2)) % kStages);
}

unsigned BudgetModels::uses_of(Place place, std::size_t model) const {
  return (word(place) >> (model * kStateBits)) & kMostUses;
}

void BudgetModels::set_state(Place place, std::size_t model, Stage stage, unsigned uses) {
  const std::size_t shift = model * kStateBits;
  const std::uint64_t state = std::uint64_t{stage} << 2 | uses;
  words_[place].store((word(place) & ~(std::uint64_t{0xF} << shift)) | state << shift,
                      std::memory_order_relaxed);
}

void BudgetModels::move(Place place, std::size_t model, Stage stage, unsigned uses) {
  const auto links_of = [&](Place any) -> Links& { return records_[any].links[model]; };
  if (const Stage former = stage_of(place, model); former != kUnknown) {
    Fifo& from = queues_[model][former];
    const auto [older, newer] = links_of(place);
    (older != kNowhere ? links_of(older).newer : from.oldest) = newer;
    (newer != kNowhere ? links_of(newer).older : from.newest) = older;
    --from.objects;
    from.units -= records_[place].units;
  }
  set_state(place, model, stage, uses);
  if (stage == kUnknown) return;
  Fifo& to = queues_[model][stage];
  links_of(place) = {to.newest, kNowhere};
  (to.newest != kNowhere ? links_of(to.newest).newer : to.oldest) = place;
  to.newest = place;
  ++to.objects;
  to.units += records_[place].units;
}

bool BudgetModels::access(Place place, std::size_t model, bool counts_as_use) {
  const Stage stage = stage_of(place, model);
  if (stage < kProbation) {
    move(place, model, stage == kGhost && counts_as_use ? kMain : kProbation);
    return false;
  }
  if (counts_as_use) set_state(place, model, stage, std::min(uses_of(place, model) + 1, kMostUses));
  return true;
}

void BudgetModels::evict(std::size_t model) {
  constexpr std::uint64_t kProbationDivisor = 20;
  const double budget =
      HeapStats::kBudgetFactors[model] * static_cast<double>(budget_.limit_bytes());
  const double room_bytes = std::max((budget * kShareForObjects) - kFixedBytes, budget / 4);
  const std::uint64_t room = static_cast<std::uint64_t>(room_bytes) / kUnitBytes >> rarity_;
  const auto& [unknown, ghosts, probation, main] = queues_[model];
  // The newest object stays however large it is, as it would with the whole budget.
  for (int steps = 0; steps < kMostEvictionSteps && probation.units + main.units > room &&
                      probation.objects + main.objects > 1;
       ++steps) {
    if (main.objects == 0 ||
        (probation.objects > 1 && probation.units > room / kProbationDivisor)) {
      move(probation.oldest, model, uses_of(probation.oldest, model) != 0 ? kMain : kGhost);
    } else if (const unsigned uses = uses_of(main.oldest, model); uses != 0) {
      move(main.oldest, model, kMain, uses - 1);
    } else {
      move(main.oldest, model, kUnknown);
    }
    while (ghosts.objects > probation.objects + main.objects) move(ghosts.oldest, model, kUnknown);
  }
}

// The largest model's objects take from a sixteenth to a half of the table.
void BudgetModels::revise_sample() {
  const std::size_t objects = queues_.back()[kProbation].objects + queues_.back()[kMain].objects;
  if (objects > records_.size() / 2 && rarity_ < kMostRarity) {
    set_rarity(rarity_ + 1);
    for (std::size_t place = 0; place < records_.size(); ++place) {
      if (records_[place].rarity < rarity_) forget(static_cast<Place>(place));
    }
  } else if (objects < records_.size() / 16 && rarity_ > kLeastRarity &&
             added_since_revision_ > 2 * objects) {
    set_rarity(rarity_ - 1);
  }
}

void BudgetModels::set_rarity(unsigned rarity) {
  rarity_ = rarity;
  added_since_revision_ = 0;
  sample_mask_.store(((std::uint64_t{1} << rarity) - 1) << 1, std::memory_order_relaxed);
}

}  // namespace farheap::runtime
