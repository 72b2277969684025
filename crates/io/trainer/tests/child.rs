//! `ChildTrainer` against shell scripts that speak its protocol, well or badly.
//!
//! Scripts signal by writing files, so no test depends on how long anything takes.

use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tokio::time::{Instant, sleep, timeout};
use wardround_model::{Change, DType, Evaluation, Measurement, MetricKind, Model, Tensor};
use wardround_privacy::{Privacy, Request, StudySize, Unit};
use wardround_trainer::{ChildTrainer, Failure, Task, Timeouts, Trained, Trainer};

const PRELUDE: &str = r#"
cd "$0"; echo $$ >> starts
first_life() { [ "$(wc -l < starts)" -eq 1 ]; }
say() { printf "$1" >&0; }
next() {
    say '{"kind":"ready","samples":7}\n'
    while read -r line; do case $line in
        *'"task"'*) bytes=${line##*:}; dd bs=1 count=${bytes%\}} of=model 2>/dev/null; return;;
        *'"finish"'*) return 1;;
    esac; done; exit 9
}
ONE='\000\000\200\077'; TWO='\000\000\000\100'; NAN='\000\000\300\177'
submit() { say '{"kind":"update","values":1}\n'"$1"; }
signal() { echo "${2:-yes}" > "$1.tmp"; mv "$1.tmp" "$1"; }
await() { while [ ! -e "$1" ]; do sleep 0.01; done; }
"#;

const FOREVER: Duration = Duration::from_secs(3600);
const PATIENT: Timeouts =
    Timeouts { first_start: FOREVER, least_grace: FOREVER, first_pause: Duration::ZERO, wind_up: FOREVER };
const HASTY: Timeouts = Timeouts { least_grace: Duration::ZERO, wind_up: Duration::ZERO, ..PATIENT };

#[tokio::test]
async fn a_task_reaches_the_trainer_and_its_update_comes_back() {
    let (mut trainer, dir) = start(r#"while next; do signal task "$line"; submit $ONE; done"#, PATIENT);
    assert_eq!(trainer.samples().await, Ok(7));
    let trained = train(&mut trainer).await.unwrap();
    assert_eq!(trained.update.to_flat(), [1.0]);
    assert_eq!(
        std::fs::read(dir.path().join("model")).unwrap(),
        task().model.load().unwrap().bytes().to_vec()
    );
    assert!(signalled(&dir, "task").await.contains(r#""study":"sepsis","version":3,"round":5"#));
}

#[tokio::test]
async fn the_least_training_time_counts_from_when_a_busy_trainer_takes_the_task() {
    let (mut trainer, dir) = start(r#"await go; next; signal task "$line"; submit $ONE; next"#, PATIENT);
    let least_time = Duration::from_secs(40);
    let go = async {
        sleep(Duration::from_millis(20)).await;
        std::fs::write(dir.path().join("go"), "").unwrap();
    };
    let training = soon(trainer.train(Task { time_left: Some(least_time), least_time, ..task() }));
    assert!(tokio::join!(training, go).0.is_ok());
    assert!(signalled(&dir, "task").await.contains(r#""time_left":40.0,"#));
}

#[tokio::test]
async fn scores_become_histograms_and_a_bad_evaluation_costs_only_itself() {
    let script = r#"
        head='{"kind":"evaluation","records":1,"loss":0.5,"positives":1,"negatives":0}\n'
        next; say "$head$ONE"; submit $ONE
        next; say "$head$TWO"; submit $TWO; next"#;
    let (mut trainer, _dir) = start(script, PATIENT);
    let expected = Evaluation::new(1, Some(0.5)).unwrap().with_scores([(1.0, true)]).unwrap();
    assert_eq!(train(&mut trainer).await.unwrap().evaluation, Some(expected));
    let second = train(&mut trainer).await.unwrap();
    assert_eq!((second.update.to_flat(), second.evaluation), (vec![2.0], Evaluation::new(1, Some(0.5)).ok()));
}

#[tokio::test]
async fn a_figure_that_is_sent_twice_is_left_out_and_the_update_still_counts() {
    let script = r#"
        loss='{"kind":"evaluation","records":1,"loss":0.5,"positives":0,"negatives":0}\n'
        metric() { say '{"kind":"metric","name":"'$1'","measurement":{"value":1}}\n'; }
        next; say "$loss$loss"; metric once; metric thrice; metric thrice; metric thrice; submit $ONE; next"#;
    let (mut trainer, _dir) = start(script, PATIENT);
    let mut task = task();
    task.metrics.named = ["once", "thrice"].map(|name| (name.into(), MetricKind::Sum)).into();
    let mut expected = Evaluation::default();
    expected.report(&task.metrics, "once".into(), Measurement { value: 1.0, ..Default::default() }).unwrap();
    let trained = soon(trainer.train(task)).await.unwrap();
    assert_eq!((trained.update.to_flat(), trained.evaluation), (vec![1.0], Some(expected)));
}

#[tokio::test]
async fn all_that_names_another_task_is_refused_and_the_trainer_goes_on() {
    let script = r#"
        late() {
            say '{"kind":"evaluation","round":4,"records":1,"loss":1,"positives":1,"negatives":0,"float64":true}\n'$ONE$ONE
            say '{"kind":"remainders","round":4,"tensor":"w","values":1}\n'$ONE
            say '{"kind":"float64","round":4,"tensor":"w","values":1}\n'$ONE$ONE
            say '{"kind":"local","round":4,"bytes":4}\n'$ONE
            say '{"kind":"wrong_shape","round":6,"message":"no"}\n'
            say '{"kind":"update","round":4,"values":1}\n'$TWO
        }
        next; late; say '{"kind":"update","round":5,"values":1}\n'$ONE; late
        next; late
        next; late; submit $ONE; next"#;
    let (mut trainer, dir) = start(script, PATIENT);
    let named = train(&mut trainer).await.unwrap();
    assert_eq!((named.update.to_flat(), named.evaluation, named.local), (vec![1.0], None, None));
    assert_eq!(update(&mut trainer).await, Err(Failure::Skipped));
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]), "an update that names no task is the latest's");
    assert_eq!(starts(&dir), 1);
}

#[tokio::test]
async fn a_late_update_that_names_no_round_is_not_the_answer_to_the_next_task() {
    let script = r#"
        if first_life; then next; next; submit $TWO; fi
        while next; do submit $ONE; done"#;
    let (mut trainer, _dir) = start(script, HASTY);
    assert_eq!(update(&mut trainer).await, Err(Failure::Skipped));
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
}

#[tokio::test]
async fn with_the_patient_as_the_unit_only_an_update_that_names_its_round_is_taken() {
    let request = Request { unit: Unit::Patient, epsilon: 3.0, delta: 1e-6, clip: 1.0, uploads: None };
    let size = StudySize { values: 1, versions: 1, invite: 3, honest_sites: 2, max_samples: 1 };
    let privacy = Privacy::new(request, size).ok();
    let script = r#"
        send() { say '{"kind":"update","values":1,"per_patient":true,"time_limited":true'$2'}\n'"$1"; }
        next; next; send $TWO
        while next; do send $ONE ',"round":5'; done"#;
    let (mut trainer, dir) = start(script, HASTY);
    for expected in [Err(Failure::Skipped), Err(Failure::NamesNoRound), Ok(vec![1.0])] {
        let trained = soon(trainer.train(Task { privacy, ..task() })).await;
        assert_eq!(trained.map(|it| it.update.to_flat()), expected);
    }
    assert_eq!(starts(&dir), 1);
}

#[tokio::test]
async fn a_trainer_gets_no_task_for_which_the_site_has_given_another_weight() {
    let (mut trainer, dir) = start("while next; do echo >> tasks; submit $ONE; done", PATIENT);
    let stale = soon(trainer.train(Task { samples: 1000..=1000, ..task() })).await;
    assert_eq!(stale.err(), Some(Failure::SamplesChanged));
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
    assert_eq!((std::fs::read(dir.path().join("tasks")).unwrap().len(), starts(&dir)), (1, 1));
}

/// A trainer whose count has once surprised the site. After each task, it waits for a file `go`.
async fn after_a_change_of_samples() -> (ChildTrainer, TempDir) {
    let (mut trainer, dir) = start("while next; do submit $ONE; await go; rm go; done", PATIENT);
    assert!(soon(trainer.train(Task { samples: 1000..=1000, ..task() })).await.is_err());
    update(&mut trainer).await.unwrap();
    (trainer, dir)
}

#[tokio::test]
async fn a_count_that_repeats_is_no_longer_waited_for() {
    let (mut trainer, dir) = after_a_change_of_samples().await;
    assert!(timeout(Duration::ZERO, trainer.samples()).await.is_err());
    std::fs::write(dir.path().join("go"), "").unwrap();
    assert_eq!(trainer.samples().await, Ok(7));
    update(&mut trainer).await.unwrap();
    assert_eq!(timeout(Duration::ZERO, trainer.samples()).await, Ok(Ok(7)));
}

#[tokio::test]
async fn the_wait_for_a_hung_trainers_count_ends_although_it_is_interrupted() {
    let (mut trainer, _dir) = after_a_change_of_samples().await;
    tokio::time::pause();
    for _ in 0..61 {
        _ = timeout(Duration::from_secs(1), trainer.samples()).await;
    }
    assert_eq!(timeout(Duration::ZERO, trainer.samples()).await, Ok(Ok(7)));
}

#[tokio::test]
async fn a_float64_tensor_keeps_the_digits_that_the_trainer_sends_for_it() {
    let script = r#"
        wide() { say '{"kind":"float64","tensor":"w","values":1}\n'"$1"; }
        next; wide '\000\000\000\000\000\000\020\000'; submit $ONE
        next; say '{"kind":"remainders","tensor":"w","values":1}\n\000\000\200\060'; submit $ONE
        next; submit $ONE
        next; wide '\000\000\000\000\000\000\370\177'; submit $ONE
        next; wide $ONE$ONE; submit $ONE; next"#;
    let (mut trainer, _dir) = start(script, PATIENT);
    let model = Model::from_tensors([(Tensor::new("w", [1], DType::F64), [0; 8])]).unwrap();
    let mut change = async || soon(trainer.train(Task { model: model.clone().into(), ..task() })).await;
    for expected in [
        Change::Float64(vec![f64::MIN_POSITIVE]),
        Change::Float64(vec![1.0 + 0.5f64.powi(30)]),
        Change::Float32(vec![1.0]),
    ] {
        assert!(change().await.unwrap().update.changes() == [expected]);
    }
    assert!(matches!(change().await, Err(Failure::NotFinite(_))));
    let of_float32 = update(&mut trainer).await.unwrap_err().to_string();
    assert!(of_float32.contains("not those of a float64 tensor"), "{of_float32}");
}

/// A process died while it waited for a task, and its launcher started another, which asks again.
#[tokio::test]
async fn a_trainer_that_asked_twice_does_not_stay_a_task_behind() {
    let script = r#"
        say '{"kind":"ready","round":4,"samples":7}\n'
        next; say '{"kind":"update","round":5,"values":1}\n'$TWO'{"kind":"ready","round":5,"samples":7}\n'
        while read -r line; do case $line in *'"round":6'*) say '{"kind":"update","round":6,"values":1}\n'$ONE;; esac; done"#;
    let (mut trainer, _dir) = start(script, PATIENT);
    assert_eq!(update(&mut trainer).await, Err(Failure::Skipped));
    assert_eq!(soon(trainer.train(Task { round: 6, ..task() })).await.unwrap().update.to_flat(), [1.0]);
}

/// The model is larger than the socket's buffer, so the second request is read while the first task is being written.
#[tokio::test]
async fn a_task_that_is_skipped_early_is_still_written_whole() {
    let script = r#"
        say '{"kind":"ready","round":4,"samples":7}\n{"kind":"ready","samples":7}\n'
        sleep 0.2; read -r line; bytes=${line##*:}; head -c ${bytes%\}} > large
        read -r line; signal task "$line"; cat > rest"#;
    let (mut trainer, dir) = start(script, PATIENT);
    let model = Model::from_tensors([(Tensor::new("w", [1 << 20], DType::F32), vec![0; 4 << 20])]).unwrap();
    let large = Task { model: model.clone().into(), ..task() };
    assert_eq!(soon(trainer.train(large)).await.err(), Some(Failure::Skipped));
    tokio::select! {
        _ = trainer.train(Task { round: 6, ..task() }) => panic!("the script answers nothing"),
        line = signalled(&dir, "task") => assert!(line.contains(r#""round":6"#), "{line}"),
    }
    assert_eq!(std::fs::read(dir.path().join("large")).unwrap(), model.bytes().to_vec());
}

#[tokio::test]
async fn bad_answers_are_named_and_need_no_restart() {
    let script = r#"
        next; submit $NAN
        next; say '{"kind":"wrong_shape","round":5,"message":"too wide"}\n'
        next
        next; submit $ONE; next"#;
    let (mut trainer, dir) = start(script, PATIENT);
    assert_eq!(update(&mut trainer).await, Err(Failure::NotFinite("`w` holds NaN or infinity".into())));
    assert_eq!(update(&mut trainer).await, Err(Failure::WrongShape("too wide".into())));
    assert_eq!(update(&mut trainer).await, Err(Failure::Skipped));
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
    assert_eq!(starts(&dir), 1);
}

#[tokio::test]
async fn a_trainer_that_dies_or_babbles_fails_one_task_and_is_restarted() {
    for (fault, complaint) in [
        ("kill -9 $$", "SIGKILL"),
        ("exec 3<&0; sleep 1000 & exit 1", "exit status: 1"),
        (r#"say '{"kind":"exception","message":"KeyError"}\n'; exit 1"#, "raised KeyError"),
        (r#"say '{"kind":"update","values":1}\n\000'; exit 0"#, "ended before the study did"),
        (r#"say '{"kind":"update","values":99999999999999}\n'; sleep 1000"#, "not as long as the model"),
        ("cat /dev/zero >&0", "broke its link"),
    ] {
        let script = format!("while next; do if first_life; then {fault}; fi; submit $ONE; done");
        let (mut trainer, dir) = start(&script, PATIENT);
        let failure = update(&mut trainer).await.unwrap_err().to_string();
        assert!(failure.contains(complaint), "{fault}: {failure}");
        assert_eq!(update(&mut trainer).await, Ok(vec![1.0]), "{fault}");
        assert_eq!(starts(&dir), 2, "{fault}");
    }
}

#[tokio::test]
async fn an_answer_counts_though_the_trainer_exits_at_once() {
    let (mut trainer, _dir) = start("next; submit $ONE", PATIENT);
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
}

#[tokio::test]
async fn a_trainer_that_cannot_start_fails_its_tasks_until_it_can() {
    let timeout = Timeouts { first_pause: Duration::from_millis(5), ..PATIENT };
    let (mut trainer, dir) = start("[ -e mended ] || exit 3; while next; do submit $ONE; done", timeout);
    assert!(trainer.samples().await.unwrap_err().to_string().contains("exit status: 3"));
    assert!(matches!(update(&mut trainer).await, Err(Failure::Crashed(_))));
    std::fs::write(dir.path().join("mended"), "").unwrap();
    while soon(trainer.samples()).await.is_err() {}
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
}

#[tokio::test]
async fn a_trainer_that_never_connects_is_given_up_on() {
    let (mut trainer, _dir) =
        start("sleep 1000", Timeouts { first_start: Duration::from_millis(1), ..PATIENT });
    assert!(soon(trainer.samples()).await.unwrap_err().to_string().contains("to start"));
}

#[tokio::test]
async fn a_missing_program_is_named() {
    let error = ChildTrainer::spawn(&["no-such-trainer"], PATIENT).err().unwrap();
    assert!(error.to_string().contains("cannot run `no-such-trainer`"));
}

#[tokio::test]
async fn a_cancelled_trainer_is_told_and_its_late_update_never_answers_the_next_task() {
    let script = r#"next; signal busy; read -r line; signal told "$line"; await go; submit $TWO
                    while next; do submit $ONE; done"#;
    let (mut trainer, dir) = start(script, PATIENT);
    cancel_when(&mut trainer, signalled(&dir, "busy")).await;
    assert!(signalled(&dir, "told").await.contains("cancel"));
    assert_eq!(trainer.samples().await, Ok(7));
    let go = async { std::fs::write(dir.path().join("go"), "").unwrap() };
    assert_eq!(tokio::join!(update(&mut trainer), go).0, Ok(vec![1.0]));
    assert_eq!(starts(&dir), 1);
}

#[tokio::test]
async fn a_hung_trainer_is_replaced_with_all_that_it_started() {
    let script =
        "while next; do if first_life; then sleep 1000 & signal busy $!; wait; fi; submit $ONE; done";
    let (mut trainer, dir) = start(script, HASTY);
    cancel_when(&mut trainer, signalled(&dir, "busy")).await;
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
    ended(&signalled(&dir, "busy").await).await;
}

/// If it were, a model that takes longer to arrive than a round lasts would never be trained on.
#[tokio::test]
async fn a_trainer_that_is_still_reading_a_large_model_is_not_replaced() {
    let script = r#"
        say '{"kind":"ready","samples":7}\n'; read -r line; bytes=${line##*:}; signal busy
        sleep 1; head -c ${bytes%\}} > /dev/null; read -r line; signal told "$line"; sleep 1000"#;
    let (mut trainer, dir) = start(script, HASTY);
    let model = Model::from_tensors([(Tensor::new("w", [1 << 27], DType::U8), vec![0; 1 << 27])]).unwrap();
    tokio::select! {
        _ = trainer.train(Task { model: model.into(), ..task() }) => panic!("the script answers nothing"),
        _ = signalled(&dir, "busy") => {}
    }
    assert!(signalled(&dir, "told").await.contains("cancel") && starts(&dir) == 1);
}

/// A restart could make it late for the next task, by a time that depends on the records.
#[tokio::test]
async fn with_differential_privacy_an_abort_restarts_no_trainer_within_its_least_time() {
    let request = Request { unit: Unit::Patient, epsilon: 3.0, delta: 1e-6, clip: 1.0, uploads: None };
    let size = StudySize { values: 1, versions: 1, invite: 3, honest_sites: 2, max_samples: 1 };
    let privacy = Privacy::new(request, size).ok();
    for before_pause in ["", "submit $ONE;"] {
        let script = format!("next; {before_pause} signal busy; await go; while next; do submit $ONE; done");
        let began = Instant::now();
        let (mut trainer, dir) = start(&script, HASTY);
        trainer.samples().await.unwrap();
        // The grace period is as long as the start took.
        let beyond_grace = 2 * began.elapsed() + Duration::from_millis(100);
        for _ in 0..2 {
            let training = trainer.train(Task { privacy, least_time: FOREVER, ..task() });
            tokio::select! {
                _ = training => {}
                _ = async { signalled(&dir, "busy").await; sleep(beyond_grace).await } => {}
            }
        }
        sleep(beyond_grace).await;
        std::fs::write(dir.path().join("go"), "").unwrap();
        assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
        assert_eq!(starts(&dir), 1, "{before_pause}");
    }
}

#[tokio::test]
async fn a_trainer_that_hangs_between_tasks_is_replaced_once_it_has_missed_one() {
    let script = "while next; do submit $ONE; if first_life; then signal hung $$; sleep 1000; fi; done";
    let (mut trainer, dir) = start(script, HASTY);
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
    let pid = signalled(&dir, "hung").await;
    cancel_when(&mut trainer, sleep(Duration::from_millis(200))).await;
    ended(&pid).await;
    assert_eq!(update(&mut trainer).await, Ok(vec![1.0]));
}

#[tokio::test]
async fn the_loop_ends_cleanly_with_the_study_even_in_the_middle_of_a_task() {
    let script = "while next; do signal busy; read -r line; done; echo done > wound_up";
    let (mut trainer, dir) = start(script, PATIENT);
    cancel_when(&mut trainer, signalled(&dir, "busy")).await;
    soon(trainer.finish()).await;
    assert!(dir.path().join("wound_up").exists());
    assert_eq!(starts(&dir), 1);
}

#[tokio::test]
async fn a_trainer_outlives_neither_the_study_nor_its_handle() {
    for finish in [true, false] {
        let (mut trainer, dir) = start("trap '' TERM; signal up $$; sleep 1000", HASTY);
        let pid = signalled(&dir, "up").await;
        if finish {
            soon(trainer.finish()).await;
        } else {
            drop(trainer);
        }
        ended(&pid).await;
    }
}

#[tokio::test]
async fn a_trainer_that_starts_more_slowly_than_before_is_given_the_time_in_the_end() {
    let script = r#"
        if first_life; then next; exit 1; fi
        life=$(wc -l < starts); signal loading-$life; await loaded-$life
        next; submit $ONE; next"#;
    let began = Instant::now();
    let (mut trainer, dir) = start(script, PATIENT);
    assert_eq!(trainer.samples().await, Ok(7));
    let slow_start = 10 * began.elapsed() + Duration::from_secs(65);
    assert!(update(&mut trainer).await.is_err());
    for life in 2..8 {
        signalled(&dir, &format!("loading-{life}")).await;
        tokio::time::pause();
        sleep(slow_start).await;
        tokio::time::resume();
        std::fs::write(dir.path().join(format!("loaded-{life}")), "").unwrap();
        let next_life = format!("loading-{}", life + 1);
        tokio::select! {
            _ = signalled(&dir, &next_life) => {}
            Ok(_) = update(&mut trainer) => return,
        }
    }
    panic!("six starts in a row were ended");
}

fn start(script: &str, timeout: Timeouts) -> (ChildTrainer, TempDir) {
    let dir = TempDir::new().unwrap();
    let command = ["sh", "-c", &format!("{PRELUDE}{script}"), dir.path().to_str().unwrap()];
    (ChildTrainer::spawn(&command, timeout).unwrap(), dir)
}

fn task() -> Task {
    let model = Model::from_tensors([(Tensor::new("w", [1], DType::F32), [0; 4])]).unwrap();
    Task {
        privacy: None,
        metrics: Default::default(),
        study: "sepsis".into(),
        version: 3,
        round: 5,
        rounds: 9,
        earlier_trainings: 0,
        last_counted: None,
        returns: Vec::new(),
        model: model.into(),
        local: Vec::new(),
        settings_json: "{}".into(),
        time_left: None,
        least_time: Duration::ZERO,
        sums: Default::default(),
        copied: Vec::new(),
        needs_noted_ties: false,
        is_scoring: false,
        samples: 7..=7,
    }
}

async fn train(trainer: &mut ChildTrainer) -> Result<Trained, Failure> {
    soon(trainer.train(task())).await
}

async fn update(trainer: &mut ChildTrainer) -> Result<Vec<f32>, Failure> {
    train(trainer).await.map(|trained| trained.update.to_flat())
}

async fn cancel_when(trainer: &mut ChildTrainer, moment: impl Future) {
    tokio::select! {
        biased;
        result = update(trainer) => panic!("the task ended by itself: {result:?}"),
        _ = moment => {}
    }
}

fn starts(dir: &TempDir) -> usize {
    std::fs::read_to_string(dir.path().join("starts")).unwrap().lines().count()
}

async fn signalled(dir: &TempDir, name: &str) -> String {
    eventually(|| std::fs::read_to_string(dir.path().join(name)).ok()).await.trim().to_owned()
}

/// An orphan stays a zombie until init collects it, which in a container may be never.
async fn ended(pid: &str) {
    let stat = Path::new("/proc").join(pid).join("stat");
    eventually(|| std::fs::read_to_string(&stat).map_or(true, |stat| stat.contains(") Z ")).then_some(()))
        .await;
}

async fn eventually<T>(look: impl Fn() -> Option<T>) -> T {
    soon(async {
        loop {
            match look() {
                Some(found) => return found,
                None => sleep(Duration::from_millis(5)).await,
            }
        }
    })
    .await
}

/// Turns a hang into a failure.
async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(120), work).await.expect("the test hung")
}
