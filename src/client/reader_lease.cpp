#include "client/reader_lease.hpp"

#include <chrono>
#include <utility>

namespace farheap::client {
namespace {

/// Thousands of readers may meet one dead server, and the other copy answers them meanwhile.
constexpr Duration kLeastTimeBetweenRenewals = std::chrono::milliseconds(500);

}  // namespace

ReaderLease::ReaderLease(SessionContext& context, CoordinatorLink& coordinator,
                         const protocol::OpenPublished& request, CoordinatorLink::OnReply decided)
    : context_(context),
      coordinator_(coordinator),
      name_(request.reader),
      deadline_to_open_(context.deadline()),
      answered_at_(context.now) {
  coordinator_.insist(request, std::move(decided));
}

void ReaderLease::advance() {
  if (context_.record.heap == 0 || !answered_at_) return;
  const bool is_urgent = context_.record_is_stale || !was_renewed_;
  const Duration pause =
      is_urgent ? kLeastTimeBetweenRenewals : Duration(protocol::RenewLease::kInterval);
  if (!context_.due(*answered_at_ + pause)) return;
  answered_at_.reset();
  context_.record_is_stale = false;
  coordinator_.ask(
      protocol::RenewLease{
          .heap = context_.record.heap, .reader = name_, .record_epoch = context_.record.epoch},
      [this](const protocol::HeapReply& reply) {
        answered_at_ = context_.now;
        was_renewed_ = reply.verdict == protocol::Verdict::kOk;
      });
}

void ReaderLease::end(CoordinatorLink::OnReply heard) {
  coordinator_.ask(
      protocol::RenewLease{.heap = context_.record.heap, .reader = name_, .is_leaving = true},
      std::move(heard));
}

}  // namespace farheap::client
