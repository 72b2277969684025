# A trainer in plain R, for the study that `wardround init` writes. It needs only the package jsonlite.
#
#     wardround init
#     wardround dev -- Rscript train.R {site}
#
# spec/trainer-link.md specifies the messages. This handles models whose tensors are all float32.

library(jsonlite)

agent <- file("stdin", "rb")

send_bytes <- function(bytes) {
  for (start in seq(0, by = 696, length.out = ceiling(length(bytes) / 696))) {
    end <- min(start + 696, length(bytes))
    encoded <- gsub("\n", "", base64_enc(bytes[(start + 1):end]), fixed = TRUE)
    cat(sprintf("<wardround-link %.0f-%.0f/%.0f %s>\n", start, end, length(bytes), encoded))
    flush(stdout())
  }
}

send <- function(..., floats = numeric()) {
  line <- paste0(toJSON(list(...), auto_unbox = TRUE, digits = I(17), na = "null"), "\n")
  send_bytes(c(charToRaw(line), writeBin(as.double(floats), raw(), size = 4)))
}

# JSON is UTF-8, whatever this machine's locale is.
from_json <- function(text) fromJSON(iconv(text, "UTF-8", "UTF-8"))

# The tensors of a safetensors file, sorted by name. Each is a vector in row-major order.
read_tensors <- function(file) {
  start <- 8 + readBin(file[1:4], "integer", endian = "little")
  header <- from_json(rawToChar(file[9:start]))
  header[["__metadata__"]] <- NULL
  lapply(header[sort(names(header), method = "radix")], function(tensor) {
    stopifnot(tensor$dtype == "F32")
    bytes <- file[start + tensor$data_offsets[1] + seq_len(diff(tensor$data_offsets))]
    readBin(bytes, "double", length(bytes) / 4, size = 4, endian = "little")
  })
}

# The task after `last`, or NULL once the study is over.
next_task <- function(samples, last) {
  send(kind = "ready", samples = samples, round = if (is.null(last)) NA else last$round)
  repeat {
    task <- from_json(readLines(agent, 1))
    if (task$kind == "finish") return(NULL)
    if (task$kind == "task") return(c(task, list(weights = read_tensors(readBin(agent, "raw", task$bytes)))))
  }
}

evaluate <- function(task, labels, scores) {
  if (length(labels) != length(scores) || !all(labels %in% 0:1)) stop("give one label for each score, as 0 or 1")
  labels <- labels == 1
  loss <- -mean(log(ifelse(labels, scores, 1 - scores)))
  send(kind = "evaluation", round = task$round, records = length(labels), loss = loss,
       positives = sum(labels), negatives = sum(!labels), floats = c(scores[labels], scores[!labels]))
}

submit <- function(task, weights) {
  trained <- setdiff(names(task$weights), task$frozen)
  update <- unlist(weights[trained], use.names = FALSE) - unlist(task$weights[trained], use.names = FALSE)
  send(kind = "update", round = task$round, values = length(update), floats = update)
}

# The rest is this site's own work: logistic regression on made-up records.
set.seed(as.integer(commandArgs(trailingOnly = TRUE)[1]))
records <- matrix(rnorm(500 * 8), 500)
labels <- runif(500) < plogis(2 * records[, 1] - 2 * records[, 2])
risk <- function(weights) plogis(drop(records %*% weights$weight) + weights$bias)

task <- NULL
while (!is.null(task <- next_task(nrow(records), task))) {
  cat("training on version", task$version, "\n")
  weights <- task$weights
  evaluate(task, labels, risk(weights))
  for (step in 1:10) {
    error <- risk(weights) - labels
    weights$weight <- weights$weight - 0.1 * colMeans(records * error)
    weights$bias <- weights$bias - 0.1 * mean(error)
  }
  submit(task, weights)
}
