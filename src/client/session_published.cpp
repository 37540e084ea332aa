// A session's part in published heaps: an owner's last act, and a reader's whole life.
// protocol/published_heap.hpp has the invariants.
#include <algorithm>
#include <chrono>
#include <utility>

#include "base/check.hpp"
#include "client/session_core.hpp"
#include "farheap/errors.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::client {
namespace {

/// A shard with no copy in reach must not keep the rest closed.
constexpr Duration kTimeToReachEveryShard = std::chrono::seconds(1);

std::uint64_t version_in(const protocol::HeapRecord& record) {
  return protocol::PublishedName::in(record.name).value_or(protocol::PublishedName{}).version;
}

}  // namespace

void SessionCore::publish(const std::vector<protocol::ContainerId>& garbage,
                          protocol::Publication publication, Reply<std::uint64_t> reply) {
  if (!admit_change(reply, std::uint64_t{0})) return;
  publish_as_ = std::move(publication);
  drop_before_closing(garbage, [this, reply = std::move(reply)](const std::exception_ptr& error) {
    reply(error ? error : publication_error_, version_);
  });
  close_deadline_ = context_.deadline();
  replicator_.send_watermarks();
}

// The members then keep nothing to undo a write with.
bool SessionCore::is_known_to_be_saved() const {
  for (protocol::ShardIndex shard = 0; shard < context_.shard_count(); ++shard) {
    const ShardStream& stream = replicator_.stream(shard);
    if (!stream.all_saved() || !stream.members_know_saved(stream.saved_number())) return false;
  }
  return last_drops_left_ == 0;
}

void SessionCore::publish_when_saved() {
  const std::string what = "cannot publish heap '" + context_.record.name + "'";
  if (context_.failure) {
    publication_error_ = context_.failure;
  } else if (is_known_to_be_saved()) {
    return ask_to_publish();
  } else if (context_.has_passed(close_deadline_)) {
    publication_error_ = links_.unavailable(what);
  } else {
    return;
  }
  publish_as_.reset();
  close(false, std::exchange(after_last_drops_, nullptr));
}

void SessionCore::ask_to_publish() {
  begin_closing(std::exchange(after_last_drops_, nullptr), nullptr);
  const protocol::Publication wanted = publish_as_.value_or(protocol::Publication{});
  coordinator_.insist(
      protocol::PublishHeap{
          .owner = coordinator_.ownership(), .name = wanted.name, .read_width = wanted.read_width},
      [this](const protocol::HeapReply& reply) {
        publish_as_.reset();
        publication_error_ = error_in(reply);
        if (publication_error_) return ask_to_close(false);
        if (reply.record) version_ = version_in(*reply.record);
        end(nullptr);
      });
}

std::exception_ptr SessionCore::unanswered_publication() const try {
  std::rethrow_exception(
      coordinator_.unavailable("cannot publish heap '" + context_.record.name + "'"));
} catch (const Error& cause) {
  return make_error<OutcomeUnknown>(
      std::string(cause.what()) +
      "; it is saved and closed, and either keeps its name or is published: see `farheap heap "
      "list`");
}

void SessionCore::adopt_as_reader(const protocol::HeapRecord& record) {
  FARHEAP_CHECK(context_.record.heap == 0 || context_.record.heap == record.heap);
  if (!protocol::is_published(record)) return context_.fence();
  if (context_.record.heap == 0) reach_shards_by_ = context_.deadline(kTimeToReachEveryShard);
  if (version_ == 0) version_ = version_in(record);
  context_.record = record;
  context_.record.name = protocol::shown_name(record);
  links_.follow_record();
  credit_.follow_record();
  replicator_.follow_record();
  // Its publisher has left nothing to level.
  for (protocol::ShardIndex shard = 0; shard < context_.shard_count(); ++shard)
    replicator_.start(shard);
  publish_routes();
  context_.record_epoch = record.epoch;
}

void SessionCore::work_as_reader(ReaderLease& lease) {
  const protocol::HeapRecord& record = context_.record;
  FARHEAP_CHECK(replicator_.idle());
  if (record.heap != 0) {
    links_.connect();
    requests_.advance();
    links_.watch();
    if (context_.routes_changed) publish_routes();
    run_due_callbacks();
  }
  lease.advance();
  coordinator_.advance();
  if (stage_ != Stage::kOpening || context_.failure) return;
  const auto is_in_reach = [this](const protocol::Shard& shard) {
    return std::ranges::any_of(protocol::readable_members(shard),
                               [this](protocol::ServerId copy) { return links_.ready(copy); });
  };
  if (record.heap == 0) {
    if (context_.has_passed(lease.deadline_to_open()))
      context_.fail(coordinator_.unavailable("cannot open heap '" + record.name + "'"));
  } else if (std::ranges::all_of(record.shards, is_in_reach) ||
             context_.has_passed(reach_shards_by_)) {
    finish_opening();
  }
}

std::exception_ptr SessionCore::read_only_error() const {
  return make_error<UsageError>("heap '" + context_.record.name +
                                "' is published, and can only be read");
}

}  // namespace farheap::client
