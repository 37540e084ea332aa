#include "containers/ownership/update_copies.hpp"

#include <algorithm>
#include <exception>
#include <set>
#include <utility>

#include "containers/ownership/owner_marks.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"

namespace farheap::containers {

UpdateCopies::UpdateCopies(const OpenClaims& open, std::uint64_t start)
    : open_(open),
      start_(start),
      background_frees_at_start_(runtime::Caller::current().background_frees()) {}

bool UpdateCopies::may_have_let_go_of(ObjectId id) const {
  return runtime::Caller::current().background_frees() != background_frees_at_start_ ||
         open_.may_free(id);
}

void UpdateCopies::add(const detail::Claim& claim, FieldAge age, bool is_stored) {
  const bool was_moved_in = age.made_at < start_;
  if (is_stored && !was_moved_in) return;
  Copy& copy = copies_.try_emplace(claim.id, claim).first->second;
  copy.was_moved_in |= was_moved_in;
  copy.may_have_no_owner =
      copy.may_have_no_owner || age.read_at < start_ || may_have_let_go_of(claim.id);
}

void UpdateCopies::note_wrapped(ObjectId id, FieldAge age) { wrapped_[id] |= age.read_at < start_; }

bool UpdateCopies::has_wrapped_last_copy() {
  return std::ranges::any_of(std::exchange(wrapped_, {}), [&](const auto& wrapped) {
    const auto& [id, is_older] = wrapped;
    return !is_named_elsewhere(id) && (is_older || may_have_let_go_of(id));
  });
}

void UpdateCopies::note_given_back(ObjectId id) {
  if (const auto found = copies_.find(id); found != copies_.end())
    found->second.is_given_back = true;
}

bool UpdateCopies::is_named_elsewhere(ObjectId id) const {
  return count_few_names(id) > (copies_.contains(id) ? 1 : 0);
}

bool UpdateCopies::is_lost(const Copy& copy) const {
  if (copy.is_given_back) return false;
  return copy.was_moved_in || ((copy.may_have_no_owner || has_inherited(copy.claim)) &&
                               !is_named_elsewhere(copy.claim.id));
}

void UpdateCopies::spare_lost(std::vector<ObjectId>& spared) const {
  const runtime::ErrorsUnheard by_the_caller;
  const std::set<ObjectId> with_spared_claim(spared.begin(), spared.end());
  for (const auto& [id, copy] : copies_) {
    if (with_spared_claim.contains(id) || !is_lost(copy)) continue;
    try {
      OwnerMarks::of_heap(id.heap).put_in_doubt_surely(id.number);
      spared.push_back(id);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
      // The object's heap is not open, so the object stays.
    }
  }
}

}  // namespace farheap::containers
