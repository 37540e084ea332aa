#include "runtime/collector/collector.hpp"

#include "farheap/errors.hpp"
#include "farheap/storable.hpp"
#include "runtime/heap/object_keys.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::runtime {
namespace {

// In a row. Their erasures follow within one barrier.
constexpr std::uint32_t kMostUnpaidNotes = 512;

constinit std::atomic<bool> program_hides_pointers{false};

}  // namespace

Collector::Collector(OpenHeap& heap) : heap_(heap), notes_(heap.space(kNotesContainer, "")) {
  heap.barrier().release_after_others(notes_);
}

void Collector::start_pass() {
  if (program_hides_pointers) return;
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

std::uint64_t Collector::collect(CollectorPass::Keep keep) {
  if (program_hides_pointers) {
    throw UsageError(
        "this program has a Codec that may hide a far pointer, so it cannot tell what is "
        "unreachable; if its codecs copy each pointer's 16 bytes, give them kShowsPointers");
  }
  await_pass();
  heap_.flush();  // A pass reads only what is saved.
  return CollectorPass(heap_, CollectorPass::Setting::kAlone).free_all_unreached(keep);
}

std::optional<WritePin> Collector::pin_freed_note(std::string_view object_key) {
  if (program_hides_pointers) return std::nullopt;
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

bool farheap::detail::note_codec_that_hides_pointers() {
  return runtime::program_hides_pointers = true;
}
