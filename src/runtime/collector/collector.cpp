#include "runtime/collector/collector.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <string>
#include <vector>

#include "base/demangled.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/types/program_codecs.hpp"

namespace farheap::runtime {
namespace {

// In a row. Their erasures follow within one barrier.
constexpr std::uint32_t kMostUnpaidNotes = 512;

}  // namespace

Collector::Collector(OpenHeap& heap) : heap_(heap), notes_(heap.space(kNotesContainer, "")) {}

void Collector::start_pass() {
  if (program_hides_pointers()) return;
  pass_ = std::make_unique<CollectorPass>(heap_, CollectorPass::Setting::kBesideProgram);
  running_pass_ = pass_.get();
  heap_.catalog().spawn_chore([this] {
    pass_->finish_noted_frees();
    running_pass_ = nullptr;
  });
}

void Collector::stop_pass() {
  if (is_passing()) pass_->stop();
}

void Collector::await_pass() {
  if (!is_passing() || heap_.is_guarded_by_caller()) return;
  pass_->hurry();
  while (is_passing()) {
    const std::uint64_t steps = pass_->steps();
    heap_.wait_for_pool([&] { return !is_passing() || pass_->steps() != steps; });
  }
}

void Collector::record_program_codecs() { record_codecs(codecs_that_hide_pointers()); }

void Collector::record_codecs(const std::vector<std::string>& types) {
  for (const std::string& whole_name : types) {
    const std::string type = fit_for_a_key(whole_name);
    Space& codecs = heap_.space(kCodecsContainer, "");
    // A heap with a lost shard cannot be collected.
    if (!is_in_lost_shard(codecs, type)) put_first_unpaid(codecs, type);
  }
}

void Collector::record_owning_heap(const OpenHeap& other) {
  const auto lock = heap_.lock_in_line(owning_heaps_mutex_);
  if (owning_heaps_.contains(other.id())) return;
  Space& records = heap_.space(kOwningHeapsContainer, "");
  std::uint64_t next = other.id();
  const ObjectId record{0, first_sound_id(records, [&] { return next++; })};
  put_first_unpaid(records, record.key(), other.name());
  heap_.save_queued();
  owning_heaps_.insert(other.id());
}

void Collector::check_has_no_owning_heaps() {
  std::set<std::string> names;
  const ObjectSpace records = heap_.space(kOwningHeapsContainer, "").unowned_handle();
  for (ObjectScan scan = records.scan(); scan.next();) names.emplace(scan.value());
  if (names.empty()) return;
  throw UsageError(fmt::format(
      "nothing in heap \"{}\" was freed, since fields in other heaps have owned objects of it: in "
      "\"{}\"; give collect() a `keep` that returns true for the objects that they still own",
      heap_.name(), fmt::join(names, "\", \"")));
}

void Collector::check_sees_all_pointers() {
  std::vector<std::string> suspects = heap_.catalog().root_codecs_that_hide_pointers();
  const ObjectSpace codecs = heap_.space(kCodecsContainer, "").unowned_handle();
  for (ObjectScan scan = codecs.scan(true); scan.next();) suspects.emplace_back(scan.key());
  std::ranges::copy(codecs_that_hide_pointers(), std::back_inserter(suspects));
  std::set<std::string> hiding;
  for (const std::string& type : suspects) {
    if (!program_vouches_for_old_values(type)) hiding.insert(demangled(type));
  }
  if (hiding.empty()) return;
  throw UsageError(fmt::format(
      "nothing in heap \"{}\" was freed, since a Codec may hide a far pointer, or may have in an "
      "earlier build: that of {}; if each copies a pointer's 16 bytes, give it kShowsPointers, and "
      "if every value in the heap was stored so, kOldValuesShowPointers too; then collect from a "
      "program that uses it",
      heap_.name(), fmt::join(hiding, ", ")));
}

std::uint64_t Collector::collect(CollectorPass::Keep keep) {
  check_sees_all_pointers();
  await_pass();
  heap_.flush();  // A pass reads only what is saved.
  return CollectorPass(heap_, CollectorPass::Setting::kAlone).free_all_unreached(keep);
}

std::optional<WritePin> Collector::pin_freed_note(std::string_view object_key) {
  if (program_hides_pointers()) return std::nullopt;
  return notes_.overwrite(object_key, std::nullopt, Access::kOnce);
}

bool Collector::try_write_freed_note(WritePin& note, std::string_view object_key) {
  Headroom headroom(notes_, object_key, 0);
  if (notes_.try_resize(note, headroom, {})) {
    if (unpaid_notes_ != 0) unpaid_notes_ = 0;
    return true;
  }
  if (unpaid_notes_ >= kMostUnpaidNotes) return false;
  ++unpaid_notes_;
  return notes_.try_resize(note, headroom, {}, /*unpaid=*/true);
}

}  // namespace farheap::runtime
