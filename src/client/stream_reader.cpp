#include "client/stream_reader.hpp"

#include <algorithm>
#include <utility>

#include "client/page_span.hpp"
#include "client/page_storage.hpp"
#include "client/soundness.hpp"

namespace farheap::client {
namespace {

using protocol::ContainerId;
using protocol::ServerId;

/// Adapts a handler of one kind of answer to `ShardRequest::on_answer`. The handler returns false
/// if the answer does not fit its request.
template <class Answer, class Handler>
auto expecting(Handler handler) {
  return [handler = std::move(handler)](ServerId server, const protocol::DataReply::Body& body) {
    const auto* answer = answer_in<Answer>(&body);
    return answer != nullptr && handler(server, *answer);
  };
}

template <class Result>
Done failing(Reply<Result> reply) {
  return [reply = std::move(reply)](std::exception_ptr error) { reply(std::move(error), {}); };
}

bool is_unsaved(const ShardStream& stream, protocol::Epoch owner_epoch, protocol::Version version) {
  return version.owner_epoch == owner_epoch && version.number > stream.saved_number() &&
         version.number < stream.next_number();
}

/// With keys, the cursor counts those that are done.
bool makes_progress(const AgentRequest& request, const protocol::AgentResult& result) {
  if (!result.next_hash) return true;
  return request.keys.empty() ? *result.next_hash > request.from_hash
                              : *result.next_hash > 0 && *result.next_hash < request.keys.size();
}

ScanPage copy_page(const protocol::ScanResult& result) {
  std::size_t bytes = 0;
  for (const protocol::ScanItem& item : result.items) bytes += item.key.size() + item.value.size();
  const auto storage = make_page_storage();
  storage->reserve(bytes);
  const auto keep = [&](std::string_view text) {
    storage->append(text);
    return std::string_view(*storage).substr(storage->size() - text.size());
  };
  ScanPage page{.storage = storage, .next_hash = result.next_hash};
  page.objects.reserve(result.items.size());
  for (const protocol::ScanItem& item : result.items) {
    page.objects.push_back({keep(item.key), keep(item.value)});
  }
  return page;
}

}  // namespace

void StreamReader::read(ContainerId container, std::string key, ValueReply reply,
                        std::size_t expected_bytes) {
  fetch(std::make_shared<ObjectRead>(ObjectRead{
      container, std::move(key), context_.deadline(), {}, std::move(reply), expected_bytes}));
}

void StreamReader::mend(ServerId corrupt, ContainerId container, std::string key, Instant deadline,
                        Done done) {
  auto reply = [done = std::move(done)](std::exception_ptr error, const auto& /*value*/) {
    done(std::move(error));
  };
  fetch(std::make_shared<ObjectRead>(
      ObjectRead{container, std::move(key), deadline, {corrupt}, std::move(reply)}));
}

void StreamReader::fetch(const std::shared_ptr<ObjectRead>& read) {
  const protocol::HeapId heap = context_.record.heap;
  const auto hash = protocol::key_hash(protocol::container_seed(heap, read->container), read->key);
  const protocol::ShardIndex shard = protocol::shard_of(hash, context_.shard_count());
  // Whatever a copy answers from now on includes every write up to this one.
  const protocol::Version as_of = replicator_.watermark(shard);

  auto on_answer = [=, this](ServerId server, const protocol::DataReply::Body& body) {
    const auto* result = answer_in<protocol::ReadResult>(&body);
    if (result == nullptr) return false;
    protocol::StoredObject object =
        result->object.value_or(protocol::StoredObject{.version = as_of, .erased = true});
    object.container = read->container;
    object.key = read->key;
    if (!object.erased && !is_sound(heap, object)) {
      // Some member has yet to be sent that write, which will mend it. So all get another chance.
      if (is_unsaved(replicator_.stream(shard), context_.record.owner_epoch, object.version)) {
        read->corrupt.clear();
        return false;
      }
      read->corrupt.push_back(server);
      fetch(read);
      return true;
    }
    for (const ServerId corrupt : read->corrupt) {
      if (!links_.ready(corrupt)) continue;
      links_.request(corrupt, protocol::Mend{shard, as_of, object}, [](const auto*) {});
    }
    read->reply(nullptr, object.erased ? std::nullopt : std::optional(object.value));
    return true;
  };
  ShardRequest request{shard,
                       protocol::Read{shard, read->container, read->key},
                       read->deadline,
                       read->corrupt,
                       std::move(on_answer),
                       [read](std::exception_ptr error) { read->reply(std::move(error), {}); },
                       read->expected_bytes};
  request.forgive = [read] { read->corrupt.clear(); };
  requests_.submit(std::move(request));
}

template <class Result>
void StreamReader::mend_and_retry(ServerId corrupt, ContainerId container, std::string_view key,
                                  Instant deadline, const Reply<Result>& reply,
                                  std::function<void()> retry) {
  mend(corrupt, container, std::string(key), deadline,
       [reply, retry = std::move(retry)](std::exception_ptr error) {
         if (error) {
           reply(std::move(error), {});
         } else {
           retry();
         }
       });
}

void StreamReader::scan(const ScanRequest& request, Instant deadline,
                        const Reply<ScanPage>& reply) {
  auto on_result = [=, this](ServerId server, const protocol::ScanResult& result) {
    const auto seed = protocol::container_seed(context_.record.heap, request.container);
    const PageSpan span{request.shard, context_.shard_count(), request.from_hash, result.next_hash};
    if (!span.advances()) return false;
    for (const protocol::ScanItem& item : result.items) {
      const std::uint64_t hash = protocol::key_hash(seed, item.key);
      if (!span.contains(hash)) return false;
      if (request.keys_only || item.checksum == protocol::object_checksum(hash, item.value))
        continue;
      mend_and_retry(server, request.container, item.key, deadline, reply,
                     [=, this] { scan(request, deadline, reply); });
      return true;
    }
    reply(nullptr, copy_page(result));
    return true;
  };
  requests_.submit({.shard = request.shard,
                    .body = protocol::Scan{request.shard, request.container, request.from_hash,
                                           request.keys_only},
                    .deadline = deadline,
                    .on_answer = expecting<protocol::ScanResult>(std::move(on_result)),
                    .on_error = failing(reply)});
}

void StreamReader::count(ContainerId container, Reply<std::uint64_t> reply) {
  struct Tally {
    Reply<std::uint64_t> reply;
    std::uint32_t shards_left = 0;
    std::uint64_t objects = 0;
    std::exception_ptr error;
  };
  const auto tally = std::make_shared<Tally>(Tally{std::move(reply), context_.shard_count()});
  const auto end_shard = [tally](std::exception_ptr error) {
    if (!tally->error) tally->error = std::move(error);
    if (--tally->shards_left == 0) tally->reply(tally->error, tally->objects);
  };
  const auto on_result = [tally, end_shard](ServerId, const protocol::CountResult& result) {
    tally->objects += result.objects;
    end_shard(nullptr);
    return true;
  };
  for (protocol::ShardIndex shard = 0; shard < context_.shard_count(); ++shard) {
    requests_.submit({.shard = shard,
                      .body = protocol::Count{shard, container},
                      .deadline = context_.deadline(),
                      .on_answer = expecting<protocol::CountResult>(on_result),
                      .on_error = end_shard});
  }
}

void StreamReader::call_agent(const std::shared_ptr<const AgentRequest>& request, Instant deadline,
                              const Reply<AgentPage>& reply) {
  auto on_result = [=, this](ServerId server, const protocol::AgentResult& result) {
    if (result.corrupt_key) {
      mend_and_retry(server, request->container, *result.corrupt_key, deadline, reply,
                     [=, this] { call_agent(request, deadline, reply); });
      return true;
    }
    if (!makes_progress(*request, result)) return false;
    reply(nullptr, {std::string(result.result), result.next_hash});
    return true;
  };
  protocol::CallAgent call{.shard = request->shard,
                           .container = request->container,
                           .agent = request->agent,
                           .arguments = request->arguments,
                           .keys = {request->keys.begin(), request->keys.end()},
                           .from_hash = request->from_hash};
  std::function<void()> hand_back;
  if (request->may_hand_back) hand_back = [reply] { reply(nullptr, {.handed_back = true}); };
  requests_.submit({.shard = request->shard,
                    .body = std::move(call),
                    .deadline = deadline,
                    .on_answer = expecting<protocol::AgentResult>(std::move(on_result)),
                    .on_error = failing(reply),
                    .hand_back = std::move(hand_back),
                    .awaits_repair = request->was_handed_back,
                    .abandoned = request->abandoned});
}

}  // namespace farheap::client
