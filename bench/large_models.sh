#!/bin/bash
# Plays one large study with the release build, and prints the nodes' peak memory and where the time before each save went.
#
# bench/large_models.sh consortium|billion|adam|noised [MILLIONS OF PARAMETERS, for the last two]
#
# The last needs a Python with numpy, in $PYTHON. See journal/stepping-in-ranges.md.
set -eu
repo=$(realpath "$(dirname "$0")/..")
wardround=${WARDROUND:-$repo/target/release/wardround} python=${PYTHON:-python3} millions=${2:-300}
folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cd "$folder"

play() {
  WARDROUND_LOG=wardround=info,wardround_coordinator=debug "$wardround" sim "$1" --keep run 2>&1 | tail -2
  python3 "$repo/bench/saving.py" run
}

case $1 in
consortium | billion) play "$repo/scenarios/$1.toml" ;;
adam)
  cat >adam.toml <<END
name = "adam"
seed = 1
study = { enrolled = 4, invited = 4, quorum = 4, rounds = 2, replicas = 3 }
declared = { median_training_s = 3600.0, max_abs_update = 1.0, max_samples = 60000, optimizer = { name = "FedAdam" } }
expect = { saved_versions = 2, max_rel_l2_error = 1e-3, give_up_after_s = 600 }
model.tensors = [{ name = "dense", shape = [$millions, 1000, 1000], dist = "normal", scale = 2e-3 }]
END
  play adam.toml
  ;;
noised)
  cat >study.toml <<END
name = "noised"
model = "first.safetensors"
rounds = 1
invite = 3
quorum = 3
expected_training_s = 20
max_abs_update = 1.0
max_samples = 1000
privacy = { unit = "hospital", epsilon = 8, delta = 1e-6, clip = 1.0 }
END
  echo 'import wardround
for task in wardround.connect(samples=500):
    task.submit(task.weights)' >train.py
  export PYTHONPATH=$repo/python
  "$python" -c "import numpy, wardround; wardround.save_model({'weight': numpy.zeros(($millions, 10**6), 'f4')}, 'first.safetensors')"
  "$wardround" dev --replicas 3 -- "$python" train.py >log 2>&1 &
  while sleep 0.2 && kill -0 $! 2>/dev/null; do
    for node in $(pgrep -P $! -f " node "); do grep -hs VmHWM "/proc/$node/status" || true; done
  done >peaks
  tail -2 log
  echo "largest node, after $SECONDS s: $(sort -k2 -n peaks | tail -1)"
  ;;
esac
