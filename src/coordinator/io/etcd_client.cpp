#include "coordinator/io/etcd_client.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <curl/curl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/clock.hpp"
#include "base/system_error.hpp"

namespace farheap::coordinator {
namespace {

using EtcdJson = nlohmann::json;

/// Shorter than a standby's patience, so that one stalled member does not depose the leader.
constexpr long kTimeoutMs = 1000;
constexpr const char* kClaimKey = "leader";
/// Not in the claim or an entry: a leader of 0.5 would drop the one, and stop at the other.
constexpr const char* kIdentityKey = "pool";
/// The same goes for a leader of 0.6.
constexpr const char* kSyncCountsKey = "syncs1";
/// The entries lie in the range from the first of these up to the second.
constexpr const char* kEntriesKey = "data/";
constexpr const char* kEntriesEnd = "data0";

std::string to_base64(const std::string& bytes) { return absl::Base64Escape(bytes); }

std::string field_of(const EtcdJson& pair, const char* name) {
  std::string bytes;
  if (!absl::Base64Unescape(pair.value(name, ""), &bytes))
    throw Unavailable("bad base64 from etcd");
  return bytes;
}

/// The gateway writes a 64-bit number as a string, and leaves out a zero.
std::uint64_t number_of(const EtcdJson& object, const char* name) {
  std::uint64_t number = 0;
  if (!absl::SimpleAtoi(object.value(name, "0"), &number))
    throw Unavailable("bad number from etcd");
  return number;
}

EtcdJson transaction_for(const StoreRequest& request, const std::string& prefix) {
  const std::string claim_key = to_base64(prefix + kClaimKey);
  const std::string identity_key = to_base64(prefix + kIdentityKey);
  const EtcdJson read_claim = EtcdJson::array(
      {{{"request_range", {{"key", claim_key}}}}, {{"request_range", {{"key", identity_key}}}}});
  if (request.new_claim.empty()) return {{"success", read_claim}};

  EtcdJson compare{{"key", claim_key}, {"result", "EQUAL"}};
  if (request.expected_claim.empty()) {
    compare.update({{"target", "CREATE"}, {"create_revision", 0}});
  } else {
    compare.update({{"target", "VALUE"}, {"value", to_base64(request.expected_claim)}});
  }
  EtcdJson steps = EtcdJson::array();
  steps.push_back({{"request_put", {{"key", claim_key}, {"value", to_base64(request.new_claim)}}}});
  if (!request.identity.empty()) {
    steps.push_back(
        {{"request_put", {{"key", identity_key}, {"value", to_base64(request.identity)}}}});
  }
  const std::string counts_key = to_base64(prefix + kSyncCountsKey);
  if (!request.sync_counts.empty()) {
    steps.push_back(
        {{"request_put", {{"key", counts_key}, {"value", to_base64(request.sync_counts)}}}});
  }
  for (const StoreEntry& write : request.writes) {
    const std::string key = to_base64(prefix + kEntriesKey + write.key);
    if (write.value.empty()) {
      steps.push_back({{"request_delete_range", {{"key", key}}}});
    } else {
      steps.push_back({{"request_put", {{"key", key}, {"value", to_base64(write.value)}}}});
    }
  }
  if (request.read_from) {
    steps.push_back({{"request_range", {{"key", counts_key}}}});
    steps.push_back({{"request_range",
                      {{"key", to_base64(prefix + kEntriesKey + *request.read_from)},
                       {"range_end", to_base64(prefix + kEntriesEnd)},
                       {"limit", request.page_entries}}}});
  }
  return {{"compare", EtcdJson::array({compare})},
          {"success", std::move(steps)},
          {"failure", read_claim}};
}

StoreReply reply_from(const EtcdJson& answer, const StoreRequest& request,
                      const std::string& prefix) {
  StoreReply reply{.applied = !request.new_claim.empty() && answer.value("succeeded", false)};
  if (reply.applied) reply.claim = request.new_claim;
  if (reply.applied && !request.read_from) return reply;
  const EtcdJson& responses = answer.at("responses");
  const auto pairs_in = [&](std::size_t index) {
    return responses.at(index).at("response_range").value("kvs", EtcdJson::array());
  };
  if (reply.applied) {
    for (const EtcdJson& pair : pairs_in(responses.size() - 2))
      reply.sync_counts = field_of(pair, "value");
    for (const EtcdJson& pair : pairs_in(responses.size() - 1)) {
      reply.entries.push_back(
          {field_of(pair, "key").substr((prefix + kEntriesKey).size()), field_of(pair, "value")});
    }
  } else {
    for (const EtcdJson& pair : pairs_in(0)) reply.claim = field_of(pair, "value");
    for (const EtcdJson& pair : pairs_in(1)) reply.identity = field_of(pair, "value");
  }
  return reply;
}

void check_options(const EtcdOptions& options) {
  if (options.endpoints.empty()) throw InvalidArgument("no etcd endpoint was given");
  const bool has_files = !(options.ca_file + options.cert_file + options.key_file).empty();
  for (const std::string& endpoint : options.endpoints) {
    if (!endpoint.starts_with("https://") && (has_files || !endpoint.starts_with("http://"))) {
      throw InvalidArgument(
          fmt::format("the etcd endpoint '{}' must start with https://{}", endpoint,
                      has_files ? ", since certificates were given" : " or http://"));
    }
  }
  if (options.cert_file.empty() != options.key_file.empty()) {
    throw InvalidArgument("etcd's client certificate and its key must be given together");
  }
  for (const std::string& file : {options.ca_file, options.cert_file, options.key_file}) {
    if (!file.empty() && access(file.c_str(), R_OK) != 0) {
      throw_errno<InvalidArgument>("cannot read " + file);
    }
  }
}

std::string refusal(long status, const std::string& answer) {
  const char* hint = status == 404 ? " (if etcd has a --config-file, it needs "
                                     "'enable-grpc-gateway: true' there)"
                                   : "";
  return fmt::format("HTTP {}: {:.200}{}", status, absl::CHexEscape(answer), hint);
}

std::size_t append_to(char* bytes, std::size_t /*one*/, std::size_t count, void* text) {
  static_cast<std::string*>(text)->append(bytes, count);
  return count;
}

}  // namespace

void EtcdClient::CurlDeleter::operator()(void* curl) const { curl_easy_cleanup(curl); }

EtcdClient::EtcdClient(EtcdOptions options)
    : options_(std::move(options)), curl_(curl_easy_init()) {
  check_options(options_);
  if (!curl_) throw Error("libcurl could not start");
  void* curl = curl_.get();
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_NOPROXY, "*");
  curl_easy_setopt(curl, CURLOPT_DNS_CACHE_TIMEOUT, 1L);  // A member may be back at a new address.
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, CURL_HTTP_VERSION_1_1);
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_to);
  if (!options_.ca_file.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, options_.ca_file.c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
  }
  if (!options_.cert_file.empty()) {
    curl_easy_setopt(curl, CURLOPT_SSLCERT, options_.cert_file.c_str());
    curl_easy_setopt(curl, CURLOPT_SSLKEY, options_.key_file.c_str());
  }
}

StoreReply EtcdClient::apply(const StoreRequest& request) {
  try {
    const Instant started = Clock::now();
    const EtcdJson answer =
        EtcdJson::parse(post("/v3/kv/txn", transaction_for(request, options_.prefix).dump()));
    StoreReply reply = reply_from(answer, request, options_.prefix);
    reply.raft.term = number_of(answer.at("header"), "raft_term");
    // The index takes a request of its own, for which no change of a record should wait.
    if (request.writes.empty()) {
      const EtcdJson status = EtcdJson::parse(post("/v3/maintenance/status", "{}"));
      // Behind a proxy another member may answer, and that may lag.
      if (status.at("header").at("member_id") == answer.at("header").at("member_id"))
        reply.raft.index = number_of(status, "raftIndex");
    }
    if (reply.applied && options_.compact_after_writes > 0) {
      writes_since_compaction_ += 1 + request.writes.size();
      if (writes_since_compaction_ >= options_.compact_after_writes) {
        compact(answer.at("header").at("revision"));
      }
    }
    // A slow answer shows that the next request needs as much patience.
    if (Clock::now() - started < std::chrono::milliseconds(kTimeoutMs / 2)) failures_ = 0;
    return reply;
  } catch (const EtcdJson::exception& error) {
    const std::string& endpoint = options_.endpoints[endpoint_];
    endpoint_ = (endpoint_ + 1) % options_.endpoints.size();
    throw Unavailable(fmt::format("{} does not answer like etcd: {}", endpoint, error.what()));
  }
}

void EtcdClient::compact(const std::string& revision) {
  // A failure makes the caller repeat a step that has happened, which it is built to do.
  writes_since_compaction_ = 0;
  post("/v3/kv/compaction", EtcdJson{{"revision", revision}}.dump());
}

std::string EtcdClient::post(const std::string& path, const std::string& body) {
  const std::string& endpoint = options_.endpoints[endpoint_];
  // The gateway answers a doubled slash with a redirect.
  const std::string url = endpoint.substr(0, endpoint.find_last_not_of('/') + 1) + path;
  std::string answer;
  std::array<char, CURL_ERROR_SIZE> error{};
  // Once every member has failed, etcd may just be slow, and needs longer.
  const auto patience =
      static_cast<long>(1 + std::min<std::size_t>(failures_ / options_.endpoints.size(), 3));
  void* curl = curl_.get();
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, kTimeoutMs * patience);
  curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.c_str());
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &answer);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, error.data());
  const CURLcode result = curl_easy_perform(curl);
  curl_easy_setopt(curl, CURLOPT_ERRORBUFFER, nullptr);
  long status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  if (result == CURLE_OK && status == 200) {
    return answer;
  }
  ++failures_;
  endpoint_ = (endpoint_ + 1) % options_.endpoints.size();
  throw Unavailable(fmt::format("etcd at {}: {}", endpoint,
                                result != CURLE_OK ? error.data() : refusal(status, answer)));
}

}  // namespace farheap::coordinator
